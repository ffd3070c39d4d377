#include "data_plane/transfer/session_replica.h"

#include <algorithm>
#include <utility>

namespace ipsecgw {
namespace {

SessionRecordName get_record_name(const proto::SaSet& sa_set) {
  return {sa_set.version(), sa_set.record_id()};
}

bool contains_record(const auto& sa_sets, const proto::SaSet& sa_set) {
  return std::any_of(sa_sets.begin(), sa_sets.end(), [&](const proto::SaSet& other) {
    return get_record_name(other) == get_record_name(sa_set);
  });
}

}  // namespace

void SessionReplica::start_tenure() {
  is_selected_ = false;
  missing_record_id_ = abandoned_record_id_ = 0;
}

bool SessionReplica::add_candidate(const proto::SaSet& sa_set) {
  if (sa_set.version() == 0) return false;
  const SessionRecordName name = get_record_name(sa_set);
  if (name == installed_name_ && sa_set.child_sas_size() <= installed_child_count_) return false;
  if (name == installed_name_ || installed_name_.version == 0) {
    mark_installed(sa_set);
    return true;
  }
  if (const auto other = std::ranges::find(others_, name, get_record_name);
      other != others_.end()) {
    if (sa_set.child_sas_size() > other->child_sas_size()) *other = sa_set;
    return false;
  }
  if (others_.size() == max_candidate_count) others_.erase(others_.begin());
  others_.push_back(sa_set);
  return false;
}

std::optional<proto::SaSet> SessionReplica::select_record(std::uint64_t record_id) {
  const bool is_named = record_id != 0 && record_id != abandoned_record_id_;
  const SessionRecordName newest_name = get_newest_name();
  const auto is_match = [&](const SessionRecordName& name) {
    return is_named ? name.record_id == record_id : name == newest_name;
  };
  std::optional<proto::SaSet> selected;
  if (!is_match(installed_name_)) {
    const auto candidate = std::ranges::find_if(others_, is_match, get_record_name);
    if (candidate == others_.end()) {
      missing_record_id_ = record_id;
      return std::nullopt;
    }
    selected = std::move(*candidate);
    mark_installed(*selected);
  }
  others_ = std::vector<proto::SaSet>();
  missing_record_id_ = 0;
  is_selected_ = true;
  return selected;
}

bool SessionReplica::accept_proposal(const proto::SaSet& sa_set) {
  if (has_unfinished_commit() || sa_set.version() <= installed_name_.version) return false;
  if (sa_set.parent_record_id() != installed_name_.record_id) return false;
  others_.push_back(sa_set);
  return true;
}

proto::SaSet SessionReplica::finish_commit() {
  proto::SaSet sa_set = std::move(others_.front());
  others_ = std::vector<proto::SaSet>();
  mark_installed(sa_set);
  return sa_set;
}

SessionRecordName SessionReplica::get_newest_name() const {
  SessionRecordName name = installed_name_;
  for (const proto::SaSet& sa_set : others_) {
    if (sa_set.version() > name.version) name = get_record_name(sa_set);
  }
  return name;
}

std::string SessionReplica::find_encrypted_record(std::uint64_t record_id) const {
  if (record_id == installed_name_.record_id) return encrypted_record_;
  const auto other = std::ranges::find(others_, record_id, &proto::SaSet::record_id);
  return other != others_.end() ? other->encrypted_record() : std::string();
}

void SessionReplica::mark_installed(const proto::SaSet& sa_set) {
  installed_name_ = get_record_name(sa_set);
  installed_child_count_ = sa_set.child_sas_size();
  encrypted_record_ = sa_set.encrypted_record();
}

void merge_sa_sets(const proto::AcquireCommand& other, proto::AcquireCommand& command) {
  constexpr int max_proposal_count = SessionReplica::max_candidate_count / 2;
  if (other.sa_set().version() > command.sa_set().version()) {
    *command.mutable_sa_set() = other.sa_set();
  }
  auto& proposals = *command.mutable_proposed_sa_sets();
  const auto is_superseded = [&](const proto::SaSet& proposal) {
    return proposal.version() <= command.sa_set().version();
  };
  proposals.erase(std::remove_if(proposals.begin(), proposals.end(), is_superseded),
                  proposals.end());
  for (const proto::SaSet& proposal : other.proposed_sa_sets()) {
    if (proposals.size() < max_proposal_count && !is_superseded(proposal) &&
        !contains_record(proposals, proposal)) {
      *proposals.Add() = proposal;
    }
  }
}

}  // namespace ipsecgw
