#pragma once

#include "data_plane/esp/transform.h"

namespace ipsecgw::esp {

// Runs the cipher on many packets in one pass. It loads their keys and payloads ahead of their use,
// and orders them by size, which makes the cipher's branches predictable.
class AeadBatch {
 public:
  static constexpr std::size_t max_job_count = 256;

  // Returns a job for a Transform to prepare. It stays valid until the first call after a run.
  [[nodiscard]] AeadJob& add_job() { return jobs_[job_count_++]; }
  // Each runs the jobs in any order, and empties the batch.
  void encrypt_packets();
  void decrypt_packets();

 private:
  template <bool IsEncryption>
  void run_jobs();

  std::size_t job_count_ = 0;
  std::array<AeadJob, max_job_count> jobs_;
};

}  // namespace ipsecgw::esp
