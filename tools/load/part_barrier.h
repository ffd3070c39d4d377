#pragma once

#include <stop_token>

#include "control_plane/api/client.h"
#include "scenario/part.h"

namespace ipsecgw::load {

// Synchronizes the parts of a run through the cluster's API, so they need neither a connection to
// each other nor a common clock. Each other part creates an empty tenant as a marker and waits for
// its deletion. The first part deletes the markers once all exist. Thread-safe.
class PartBarrier {
 public:
  PartBarrier() = default;  // For a run of one part, which never waits.
  // All parts have the same run_id.
  PartBarrier(ApiClientConfig config, std::uint64_t run_id, const scenario::Part& part)
      : config_(std::move(config)), run_id_(run_id), part_(part) {}

  // Returns when every part has called it with name, which has up to 28 characters of a tenant
  // name.
  [[nodiscard]] Expected<void> wait_for_all_parts(std::string_view name,
                                                  const std::stop_token& stop_token) const;

  // The first part makes the changes that concern the whole cluster.
  [[nodiscard]] bool is_first_part() const { return part_.index == 0; }

 private:
  ApiClientConfig config_;
  std::uint64_t run_id_ = 0;
  scenario::Part part_;
};

}  // namespace ipsecgw::load
