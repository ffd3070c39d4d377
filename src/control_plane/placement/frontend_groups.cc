#include "control_plane/placement/frontend_groups.h"

#include <set>

#include "control_plane/placement/shortage.h"
#include "shared/common/proto_conversion.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {
namespace {

// Fewer would leave a tenant too few failure domains to spread over.
constexpr std::size_t min_nodes_per_group = 4;

std::uint64_t hash_name(std::string_view name) {
  std::uint64_t hash = 0;
  for (const char character : name) hash = mix_bits(hash ^ static_cast<std::uint8_t>(character));
  return hash;
}

}  // namespace

void FrontendGroups::add_frontend(const proto::FrontendRecord& record) {
  members_[record.group().name()][to_incarnation_id(record.incarnation())] = {
      record.name(), record.failure_domain(), CapacityModel::from_frontend(record)};
}

void FrontendGroups::remove_frontend(const proto::FrontendRecord& record) {
  Members& members = members_[record.group().name()];
  members.erase(to_incarnation_id(record.incarnation()));
  if (members.empty()) members_.erase(record.group().name());
}

// Routers give each front end an equal share of the flows, and all of a tunnel's ESP is one flow.
Expected<void> FrontendGroups::check_capacity(const std::string& group, const Rate& previous_rate,
                                              const Rate& rate) const {
  if (!members_.contains(group) || rate.fits_within(previous_rate)) return {};
  const Members& members = members_.at(group);
  const Rate others =
      commitments_.contains(group) ? commitments_.at(group) - previous_rate : Rate{};
  const auto survivor_count = static_cast<double>(count_survivors(members));
  const auto has_capacity = [&](const Rate& added) {
    return std::all_of(members.begin(), members.end(), [&](const auto& entry) {
      const CapacityModel& capacity = entry.second.capacity;
      return added.fits_within(capacity, 1) &&
             (others + added).fits_within(capacity, survivor_count);
    });
  };
  if (has_capacity(rate)) return {};
  return explain_shortage(
      rate,
      fmt::format("the capacity that front-end group '{}' has free beside its failure reserve",
                  group),
      has_capacity);
}

// Rendezvous hashing with a bound on each group's nodes.
std::vector<std::string> FrontendGroups::divide_nodes(const std::vector<OwnerId>& nodes) const {
  std::vector<std::string> groups(nodes.size());
  if (members_.size() < 2) return groups;
  std::size_t frontend_count = 0;
  for (const auto& [group, members] : members_) frontend_count += members.size();
  std::map<std::string, std::size_t> quotas;
  for (const auto& [group, members] : members_) {
    quotas[group] = (nodes.size() * members.size() + frontend_count - 1) / frontend_count;
    if (quotas[group] < min_nodes_per_group) return groups;
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const auto quota = std::ranges::max_element(quotas, {}, [&](const auto& entry) {
      return hash_id(nodes[index], hash_name(entry.first));
    });
    groups[index] = quota->first;
    if (--quota->second == 0) quotas.erase(quota);
  }
  return groups;
}

// Counts names, because a restarted front end briefly has two records. A group in one failure
// domain keeps one front end in reserve, if it has several.
std::size_t FrontendGroups::count_survivors(const Members& members) {
  std::map<std::string_view, std::set<std::string_view>> names_by_domain;
  for (const auto& [incarnation, member] : members) {
    names_by_domain[member.failure_domain].insert(member.name);
  }
  std::size_t total_count = 0;
  std::size_t lost_count = 1;
  for (const auto& [domain, names] : names_by_domain) {
    total_count += names.size();
    if (names_by_domain.size() > 1) lost_count = std::max(lost_count, names.size());
  }
  return std::max<std::size_t>(total_count - lost_count, 1);
}

}  // namespace ipsecgw
