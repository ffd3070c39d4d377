#include "control_plane/ike/testing/linux_policies.h"

#include <algorithm>
#include <set>

#include "shared/common/proto_conversion.h"

namespace ipsecgw::ike {
namespace {

using SelectorMessages = google::protobuf::RepeatedPtrField<proto::TrafficSelector>;

std::set<IpPrefix> to_prefix_set(const SelectorMessages& selectors) {
  std::set<IpPrefix> prefixes;
  for (const proto::TrafficSelector& selector : selectors) {
    IpPrefix prefix{to_ip_address(selector.first_address())};
    while (!prefix.contains(prefix.address) ||
           prefix.get_last_address() != to_ip_address(selector.last_address())) {
      ++prefix.length;
    }
    prefixes.insert(prefix);
  }
  return prefixes;
}

std::optional<unsigned> find_longest_match(const SelectorMessages& selectors,
                                           const IpAddress& address) {
  std::optional<unsigned> length;
  for (const IpPrefix& prefix : to_prefix_set(selectors)) {
    if (prefix.contains(address)) length = std::max<unsigned>(length.value_or(0), prefix.length);
  }
  return length;
}

bool has_same_request_id(const proto::ChildSaParameters& left,
                         const proto::ChildSaParameters& right) {
  return to_prefix_set(left.local_selectors()) == to_prefix_set(right.local_selectors()) &&
         to_prefix_set(left.remote_selectors()) == to_prefix_set(right.remote_selectors());
}

}  // namespace

// The outbound policy changes only when a child may send, as strongSwan delays it in a rekey.
const proto::ChildSaParameters* LinuxPolicies::find_outbound_child(
    const IpAddress& local_address, const IpAddress& remote_address) const {
  std::vector<proto::ChildSaParameters> senders = children_;
  std::erase_if(senders, [](const auto& child) { return !child.is_outbound_enabled(); });
  const LinuxPolicies outbound_policies(std::move(senders));
  const auto* owner = outbound_policies.find_policy_owner(local_address, remote_address);
  if (owner == nullptr) return nullptr;
  return &*std::ranges::find(children_, owner->sa_id(), &proto::ChildSaParameters::sa_id);
}

bool LinuxPolicies::accepts_inbound(Spi spi, const IpAddress& local_address,
                                    const IpAddress& remote_address) const {
  const auto child = std::ranges::find(children_, spi, &proto::ChildSaParameters::inbound_spi);
  const auto* owner = find_policy_owner(local_address, remote_address);
  return child != children_.end() && owner != nullptr && has_same_request_id(*child, *owner);
}

const proto::ChildSaParameters* LinuxPolicies::find_policy_owner(
    const IpAddress& local_address, const IpAddress& remote_address) const {
  const proto::ChildSaParameters* owner = nullptr;
  unsigned max_length_sum = 0;
  unsigned owner_local_length = 0;
  bool is_tie = false;
  for (const proto::ChildSaParameters& child : children_) {
    const auto local_length = find_longest_match(child.local_selectors(), local_address);
    const auto remote_length = find_longest_match(child.remote_selectors(), remote_address);
    if (!local_length || !remote_length || *local_length + *remote_length < max_length_sum)
      continue;
    is_tie = owner != nullptr && *local_length + *remote_length == max_length_sum &&
             (is_tie || *local_length != owner_local_length);
    max_length_sum = *local_length + *remote_length;
    owner_local_length = *local_length;
    owner = &child;
  }
  return is_tie ? nullptr : owner;
}

}  // namespace ipsecgw::ike
