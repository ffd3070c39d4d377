// For benchmarks: 150,000 tunnels and 250,000 sessions on 100 nodes of two workers. The tenant
// "acme" has 35,000 and 100,000 of them.
#pragma once

#include "control_plane/scheduler/testing/admin_harness.h"

namespace ipsecgw {

struct RegionalHarness : AdminHarness {
  static constexpr int node_count = 100;

  // Building one takes a minute, so the benchmarks of a process share it.
  [[nodiscard]] static RegionalHarness& get_instance();

  // Of the next user of "acme" in turn.
  [[nodiscard]] proto::AdminRequest make_next_sign_in();
  [[nodiscard]] AdminService& get_service() {
    return *control_plane.get_controller(scheduler_index).service;
  }

  std::size_t scheduler_index = 0;

 private:
  RegionalHarness();

  void run_many_requests(std::uint32_t count,
                         absl::FunctionRef<proto::AdminRequest(std::uint32_t)> make_request);
  [[nodiscard]] proto::AdminRequest make_sign_in(std::uint32_t user_number);

  std::uint32_t sign_in_count_ = 0;
};

// The CPU time that this thread has used.
[[nodiscard]] Duration get_thread_cpu_time();

}  // namespace ipsecgw
