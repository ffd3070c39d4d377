#include "data_plane/esp/aead_batch.h"

#include <utility>

namespace ipsecgw::esp {
namespace {

constexpr std::size_t max_small_size = 128;
constexpr std::size_t small_prefetch_distance = 4;
constexpr std::size_t large_prefetch_distance = 2;
constexpr std::size_t max_payload_prefetch_size = 1536;

}  // namespace

template <bool IsEncryption>
void AeadBatch::run_jobs() {
  std::array<AeadJob*, max_job_count> small_jobs;
  std::array<AeadJob*, max_job_count> large_jobs;
  std::size_t small_count = 0;
  std::size_t large_count = 0;
  for (AeadJob& job : std::span(jobs_).first(std::exchange(job_count_, 0))) {
    const std::size_t is_small = job.size <= max_small_size ? 1 : 0;
    small_jobs[small_count] = large_jobs[large_count] = &job;
    small_count += is_small;
    large_count += 1 - is_small;
  }
  const auto prefetch_small = [&](std::size_t index) {
    if (index >= small_count) return;
    const AeadJob& job = *small_jobs[index];
    job.transform->prefetch_key<max_small_size>();
    prefetch_lines<2>(job.input + cache_line_size);
  };
  const auto prefetch_large = [&](std::size_t index) {
    if (index >= large_count) return;
    const AeadJob& job = *large_jobs[index];
    job.transform->prefetch_key();
    prefetch_bytes({job.input, job.size + AesGcmKey::tag_size}, max_payload_prefetch_size);
  };
  const auto run_job = [](AeadJob& job) {
    if constexpr (IsEncryption) {
      job.transform->run_encryption(job);
    } else {
      job.transform->run_decryption(job);
    }
  };
  for (std::size_t index = 0; index < small_prefetch_distance; ++index) prefetch_small(index);
  for (std::size_t index = 0; index < large_prefetch_distance; ++index) prefetch_large(index);
  for (std::size_t index = 0; index < small_count; ++index) {
    prefetch_small(index + small_prefetch_distance);
    run_job(*small_jobs[index]);
  }
  for (std::size_t index = 0; index < large_count; ++index) {
    prefetch_large(index + large_prefetch_distance);
    run_job(*large_jobs[index]);
  }
}

void AeadBatch::encrypt_packets() { run_jobs</*IsEncryption=*/true>(); }

void AeadBatch::decrypt_packets() { run_jobs</*IsEncryption=*/false>(); }

}  // namespace ipsecgw::esp
