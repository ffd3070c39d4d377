#pragma once

#include <map>

#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Stores the nodes' load in one record, so that every controller can report it. An idle pool
// causes no writes.
class LoadPublisher {
 public:
  static constexpr Duration interval = 2s;

  LoadPublisher(ControllerContext& context, Lease lease)
      : context_(context), lease_(std::move(lease)), timer_(context.loop) {}

  void handle_load(const proto::NodeLoad& load);

 private:
  struct LoadSum {
    float utilization = 0;
    float bits_per_second = 0;
    float summary_count = 0;
  };

  void write_record();

  ControllerContext& context_;
  Lease lease_;
  std::map<OwnerId, LoadSum> sums_;  // Since the last write.
  bool is_writing_ = false;
  Timer timer_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
