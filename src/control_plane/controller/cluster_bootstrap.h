#pragma once

#include "control_plane/store/cluster_state.h"
#include "shared/common/event_loop.h"
#include "shared/crypto/master_key.h"

namespace ipsecgw {

// A controller's first step: it feeds state from the store, creates the ClusterRecord of an empty
// store, and keeps the cluster's version of master_key current.
class ClusterBootstrap {
 public:
  // Called once with the cluster generation, and with an error whenever the controller cannot go
  // on.
  using Callback = std::function<void(const Expected<std::uint64_t>& generation)>;

  // Starts the watch of store. Every argument must outlive this object. When a restore starts or
  // ends, state stops changing and on_new_generation is called, which must end the controller.
  // If the store needs the migration, state stays empty and only on_earlier_format is called.
  ClusterBootstrap(
      EventLoop& loop, RandomSource& random, Store& store, ClusterState& state,
      MasterKey& master_key, Callback callback, Task on_new_generation = [] {},
      Task on_earlier_format = [] {});

 private:
  [[nodiscard]] bool ends_generation(const StoreUpdate& update) const;
  void open_cluster_record();
  void replace_discarded_sessions();
  void follow_key_rotations();

  EventLoop& loop_;
  RandomSource& random_;
  Store& store_;
  ClusterState& state_;
  MasterKey& master_key_;
  Callback callback_;
  Task on_new_generation_;
  Task on_earlier_format_;
  std::optional<std::uint64_t> generation_;  // Zero during a restore.
  Subscription key_subscription_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
