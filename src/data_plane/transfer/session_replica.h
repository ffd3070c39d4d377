// The session records that one worker holds of one tunnel. journal/session-record.md has the rules.
#pragma once

#include <optional>
#include <vector>

#include "data_plane/transfer/tenure_record.h"
#include "proto/transfer.pb.h"

namespace ipsecgw {

// A tenure first gathers candidates, and selects the one that its predecessor names. From then on
// the record changes only by compare-and-swap. The installed record is the one whose SAs the worker
// holds. Each method that returns an SaSet has made it that, and the caller installs its SAs.
class SessionReplica {
 public:
  // Each repetition of a lost request can add one.
  static constexpr std::size_t max_candidate_count = 8;

  // Starts to gather candidates. The records of the previous tenure are among them.
  void start_tenure();
  [[nodiscard]] bool is_selected() const { return is_selected_; }

  // Returns true if sa_set is installed at once, because it is the worker's first. That keeps the
  // key expansion out of the tunnel's pause. A controller omits the child SAs of other lineages, so
  // sa_set also replaces a set of the same record that has fewer.
  [[nodiscard]] bool add_candidate(const proto::SaSet& sa_set);
  // select_record() no longer waits for record_id.
  void abandon_record(std::uint64_t record_id) { abandoned_record_id_ = record_id; }
  // Selects the record with record_id, or the newest if record_id is zero or abandoned. Returns
  // nullopt if that one is installed already, or if it is missing, in which case nothing is
  // selected.
  [[nodiscard]] std::optional<proto::SaSet> select_record(std::uint64_t record_id);
  // Returns the record that select_record() waits for, or zero.
  [[nodiscard]] std::uint64_t get_missing_record_id() const { return missing_record_id_; }

  // Starts a commit, if the parent of sa_set is the installed record and no commit is unfinished.
  [[nodiscard]] bool accept_proposal(const proto::SaSet& sa_set);
  [[nodiscard]] bool has_unfinished_commit() const { return is_selected_ && !others_.empty(); }
  // Requires that the ledger has committed the name of the accepted record.
  [[nodiscard]] proto::SaSet finish_commit();

  [[nodiscard]] const SessionRecordName& get_installed_name() const { return installed_name_; }
  // Returns the name of the record with the highest version.
  [[nodiscard]] SessionRecordName get_newest_name() const;
  // The SAs of the installed record can carry packets, so controllers may learn of it.
  void publish_record() { published_name_ = installed_name_; }
  [[nodiscard]] const SessionRecordName& get_published_name() const { return published_name_; }

  // Returns an empty string if the worker lacks the record.
  [[nodiscard]] std::string find_encrypted_record(std::uint64_t record_id) const;

 private:
  void mark_installed(const proto::SaSet& sa_set);

  SessionRecordName installed_name_;
  int installed_child_count_ = 0;
  SessionRecordName published_name_;
  std::string encrypted_record_;      // The installed one.
  std::vector<proto::SaSet> others_;  // The candidates, or the record of the unfinished commit.
  std::uint64_t missing_record_id_ = 0;
  std::uint64_t abandoned_record_id_ = 0;
  bool is_selected_ = false;
};

// Adds to the standby copy `command` the SA sets of `other`, another copy for the same tenure. It
// keeps the newer sa_set, and the latest proposals that follow it.
void merge_sa_sets(const proto::AcquireCommand& other, proto::AcquireCommand& command);

}  // namespace ipsecgw
