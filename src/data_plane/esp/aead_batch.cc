#include "data_plane/esp/aead_batch.h"

#include <utility>

namespace ipsecgw::esp {
namespace {

constexpr std::size_t max_small_size = 128;
constexpr std::size_t small_prefetch_distance = 4;
constexpr std::size_t large_prefetch_distance = 2;
constexpr std::size_t payload_prefetch_distance = 4;
constexpr std::size_t max_payload_prefetch_size = 1536;

void prefetch_payload(const AeadJob& job) {
  const ByteSpan message(job.input, job.size + AesGcmKey::tag_size);
  if (job.input == job.output) {
    prefetch_bytes<PrefetchIntent::write>(message, max_payload_prefetch_size);
  } else {
    prefetch_bytes(message, max_payload_prefetch_size);
  }
}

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
    if (job.input == job.output) {
      prefetch_lines<2, PrefetchIntent::write>(job.input + cache_line_size);
    } else {
      prefetch_lines<2>(job.input + cache_line_size);
    }
  };
  const auto prefetch_large = [&](std::size_t index) {
    if (index < large_count) large_jobs[index]->transform->prefetch_key();
  };
  // Small packets leave the memory bus idle, so the large payloads start to load between them.
  std::size_t loaded_count = 0;
  const auto prefetch_payloads = [&](std::size_t end_index) {
    while (loaded_count < std::min(end_index, large_count)) {
      prefetch_payload(*large_jobs[loaded_count++]);
    }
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
    prefetch_payloads(index / 2);
    run_job(*small_jobs[index]);
  }
  for (std::size_t index = 0; index < large_count; ++index) {
    prefetch_large(index + large_prefetch_distance);
    prefetch_payloads(std::max(index + payload_prefetch_distance, loaded_count + index % 2));
    run_job(*large_jobs[index]);
  }
}

void AeadBatch::encrypt_packets() { run_jobs</*IsEncryption=*/true>(); }

void AeadBatch::decrypt_packets() { run_jobs</*IsEncryption=*/false>(); }

}  // namespace ipsecgw::esp
