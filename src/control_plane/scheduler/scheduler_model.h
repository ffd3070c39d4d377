// Everything that the scheduler knows of resources and of the capacity that they reserve.
#pragma once

#include "control_plane/placement/shortage.h"
#include "control_plane/scheduler/drain_planner.h"
#include "control_plane/scheduler/resource_model.h"

namespace ipsecgw {

// It loads the mirror and follows it until take_over(). Afterwards it runs ahead of the mirror.
class SchedulerModel {
 public:
  struct Callbacks {
    Task on_node_change = [] {};  // From a listener of the mirror.
    Task on_capacity_release = [] {};
    std::function<Error(Error refusal, const Shortage& shortage)> handle_shortage;
    std::function<void(Change)> on_implied_change;  // As in ResourceModel::Callbacks.
    Task on_loaded;
  };

  // Must not be called from a listener of context.state.
  SchedulerModel(const ModelContext& context, const PoolOptions& options);

  // Whether it has had every record of the mirror at some time.
  [[nodiscard]] bool has_caught_up() const { return has_caught_up_; }
  // Call it once, when the mirror has every write of earlier schedulers. Nothing may change the
  // model until is_loaded().
  void take_over(Callbacks callbacks);
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  // Ends every callback. Only unload_next_record() may follow.
  void stop();
  // Frees one tunnel or user, or returns false.
  bool unload_next_record();

  // While drain is not null, a change of a reservation that it does not admit fails with
  // ErrorCode::resource_exhausted.
  void set_running_drain(DrainPlanner* drain) { drain_ = drain; }
  // See AssignmentPlanner::move_tunnel().
  [[nodiscard]] Expected<Change> move_tunnel(TunnelIndex index, const std::string& node_name);

  [[nodiscard]] ResourceModel& get_resources() { return resources_; }
  [[nodiscard]] ReservationTable& get_reservations() { return reservations_; }
  [[nodiscard]] AssignmentPlanner& get_planner() { return planner_; }

 private:
  [[nodiscard]] ResourceModel::Callbacks make_resource_callbacks();
  template <typename Key, typename Record>
  void follow_table(const Table<Key, Record>& table);
  void follow_reservations();
  void schedule_loading();
  bool load_next_record();
  void stop_following();

  [[nodiscard]] Expected<proto::AssignmentRecord> reserve_capacity(
      const proto::TunnelRecord& tunnel, const AdmissionConstraints& constraints);
  // Calls change_reservation(), and undoes it unless the running drain admits the result.
  template <typename Function>
  [[nodiscard]] auto change_beside_drain(TunnelIndex index, Function change_reservation)
      -> decltype(change_reservation());

  const ClusterState& state_;
  Callbacks callbacks_;
  ResourceModel resources_;
  ReservationTable reservations_;
  AssignmentPlanner planner_;
  DrainPlanner* drain_ = nullptr;

  std::vector<IncrementalJob::Phase> followers_;  // Parents come before their children.
  absl::btree_set<TunnelIndex> outdated_reservations_;
  std::vector<Subscription> subscriptions_;
  IncrementalJob load_job_;
  Timer load_timer_;
  bool has_caught_up_ = false;
  bool is_loaded_ = false;
};

}  // namespace ipsecgw
