// All logic of one controller, without sockets or threads.
#pragma once

#include <optional>

#include "control_plane/controller/bgp_meter.h"
#include "control_plane/controller/failure_announcer.h"
#include "control_plane/controller/frontend_monitor.h"
#include "control_plane/controller/member_contacts.h"
#include "control_plane/controller/message_backlog.h"
#include "control_plane/controller/recovery_meter.h"
#include "control_plane/controller/role_manager.h"
#include "control_plane/controller/steering_publisher.h"
#include "control_plane/scheduler/admin_client.h"
#include "control_plane/scheduler/request_batch_runner.h"
#include "control_plane/scheduler/scheduler.h"
#include "control_plane/scheduler/scheduler_standby.h"
#include "control_plane/scheduler/traffic_copies.h"
#include "control_plane/scheduler/transfer_recorder.h"
#include "control_plane/shard/shard_host.h"

namespace ipsecgw {

// Runs the shards and the scheduler while they are granted to it, and dispatches control messages.
class Controller final : private RoleManager::Listener {
 public:
  // context.state must have had its first update. Sets the message handler of context.transport.
  // provisioner is required if pool_options enables the autoscaler.
  Controller(ControllerContext& context, const RoleOptions& options,
             const PoolOptions& pool_options = {}, Provisioner* provisioner = nullptr);

  [[nodiscard]] AdminClient& get_admin_client() { return admin_client_; }
  [[nodiscard]] std::vector<Metric> collect_metrics() const;
  // observer gets each store revision that a front end or node says it has seen.
  void set_revision_observer(std::function<void(Revision)> observer) {
    revision_observer_ = std::move(observer);
  }

 private:
  void handle_message(const Member& sender, const proto::ControlMessage& message);
  void start_shard(ShardIndex shard_index) override { shard_host_.start_shard(shard_index); }
  void stop_shard(ShardIndex shard_index) override { shard_host_.stop_shard(shard_index); }
  [[nodiscard]] bool is_shard_busy(ShardIndex shard_index) const override {
    return shard_host_.is_shard_busy(shard_index);
  }
  void start_scheduler(const Lease& lease) override;
  void stop_scheduler() override;
  void set_scheduler_standby(bool is_standby) override {
    scheduler_standby_.set_standby(is_standby);
  }
  void set_peers(const std::set<IncarnationId>& peers) override;

  ControllerContext& context_;
  Duration failure_timeout_;
  Provisioner* provisioner_;
  RoleManager role_manager_;
  FailureAnnouncer failure_announcer_{context_};
  ShardHost shard_host_;
  SteeringPublisher steering_publisher_;
  FrontendMonitor frontend_monitor_;
  bool was_store_reachable_ = true;
  AdminClient admin_client_;
  RequestBatchRunner request_batch_runner_{context_, admin_client_};
  MemberContacts member_contacts_{context_, failure_timeout_};
  BgpMeter bgp_meter_{context_.state};
  RecoveryMeter recovery_meter_{context_.loop, context_.state};
  TrafficCopies traffic_copies_{context_};
  TransferRecorder transfer_recorder_{context_};
  SchedulerStandby scheduler_standby_;
  std::optional<Scheduler> scheduler_;
  MessageBacklog backlog_{context_.loop, context_.state,
                          std::bind_front(&Controller::handle_message, this)};
  HistoryVerifier node_history_verifier_{context_.store};
  std::function<void(Revision)> revision_observer_ = [](Revision /*revision*/) {};
  CallbackScope scope_;
};

}  // namespace ipsecgw
