// Keeps a controller's PasswordThrottle in the store, so that a restart forgets nothing.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <set>

#include "control_plane/shard/remote_access/password_throttle.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Running controllers tell each other of each failure, so a write may wait. Anybody can cause
// failures, so the writes have a budget.
class StoredPasswordThrottle {
 public:
  static constexpr Duration write_interval = 500ms;
  // Per write_interval. The last record may exceed it.
  static constexpr std::size_t write_budget_byte_count = 4'096;
  static constexpr std::size_t transaction_overhead_byte_count = 256;
  static constexpr Duration cleanup_interval = 10min;

  explicit StoredPasswordThrottle(ControllerContext& context);

  [[nodiscard]] bool is_allowed(const PasswordAttempt& attempt) const;
  // Only the controller that has checked the password stores the failure.
  void record_failure(const PasswordAttempt& attempt, bool is_local);
  void record_success(std::uint64_t user_uid, const IpAddress& source);

 private:
  [[nodiscard]] TimePoint get_save_time(const proto::PasswordThrottleRecord& record) const;
  void handle_user_change(const proto::UserRecord* previous, const proto::UserRecord* current);
  void handle_record(const proto::PasswordThrottleRecord& record);
  void queue_obsolete_records();
  void queue_write(const ThrottleSubject& subject);
  // Returns the part of the budget that it has used.
  std::size_t write_subject(const ThrottleSubject& subject);

  ControllerContext& context_;
  PasswordThrottle throttle_;
  absl::flat_hash_set<std::uint64_t> user_uids_;
  // By user uid, the sources of sign-ins that this controller has not stored yet, oldest first.
  std::map<std::uint64_t, std::vector<IpAddress>> unstored_sources_;
  std::set<ThrottleSubject> queued_subjects_;
  std::deque<ThrottleSubject> write_order_;  // The same subjects, oldest first.
  Timer write_timer_{context_.loop};
  Timer cleanup_timer_{context_.loop};
  std::vector<Subscription> subscriptions_;
  CallbackScope scope_;
};

}  // namespace ipsecgw
