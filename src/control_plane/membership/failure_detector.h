// Turns accusations into evictions.
//
// The accusers of an owner are its witnesses, the front ends and this controller. An eviction needs
// two accusers, and they must be in two failure domains unless only one domain besides the owner's
// can observe it. One accuser suffices if it persists and reaches the rest of the pool, because a
// single broken link to a front end or to the controllers also stops the owner's tunnels.
// A wrong eviction costs a short outage and never a wrong result.
#pragma once

#include <map>
#include <set>
#include <string>

#include "control_plane/membership/member_reports.h"
#include "control_plane/membership/node_records.h"

namespace ipsecgw {

class FailureDetector {
 public:
  // The names of the accusers of each owner.
  using Evictions = std::map<OwnerId, std::string>;

  // state and reports must outlive this object. controller_domain is the scheduler's own.
  FailureDetector(const ClusterState& state, const MemberReports& reports,
                  std::string controller_domain);

  // Returns the active owners to mark failed now.
  [[nodiscard]] Evictions select_evictions(const OwnersByName& live_owners);

  // A running node that only front ends accused is on probation: its next owner stays joining, and
  // so gets no tunnel, until they reach it. Call it for each joining owner that is otherwise ready.
  [[nodiscard]] bool is_on_probation(const OwnerId& owner, const IncarnationId& node);

 private:
  struct Accusers {
    std::vector<std::string_view> names;
    std::set<std::string_view> domains;
    bool has_witness = false;
    bool has_decisive_accuser = false;  // One of them needs no confirmation if it persists.

    void add_accuser(std::string_view name, std::string_view domain) {
      names.push_back(name);
      domains.insert(domain);
    }
  };

  [[nodiscard]] std::map<OwnerId, Accusers> collect_accusations() const;
  [[nodiscard]] bool is_failing_probes(const OwnerId& joining_owner) const;
  [[nodiscard]] bool is_selective(const proto::FrontendStatus& status) const;
  // Returns the owners that the controllers have long been unable to command.
  [[nodiscard]] std::set<OwnerId> find_uncontrolled_owners(const OwnersByName& live_owners) const;
  [[nodiscard]] bool has_persistent_accuser(const OwnerId& owner, const Accusers& accusers);
  [[nodiscard]] std::size_t get_required_domain_count(const proto::NodeRecord& record) const;
  [[nodiscard]] bool would_lose_ledger(const proto::NodeRecord& record,
                                       const OwnersByName& live_owners) const;
  [[nodiscard]] bool admit_eviction(const proto::NodeRecord& record);
  [[nodiscard]] Duration get_pacing_window() const;

  const ClusterState& state_;
  const MemberReports& reports_;
  std::string controller_domain_;
  std::map<OwnerId, Duration> decisive_accusation_times_;  // When each began.
  std::map<IncarnationId, std::optional<Duration>> probation_start_times_;
  std::map<std::string, Duration> domain_eviction_times_;  // Within the pacing window only.
};

}  // namespace ipsecgw
