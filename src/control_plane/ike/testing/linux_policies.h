// The IPsec policies of a Linux device under strongSwan. It shares no rule with the gateway's code.
#pragma once

#include <optional>
#include <vector>

#include "proto/types.pb.h"
#include "shared/common/address.h"
#include "shared/common/identifiers.h"

namespace ipsecgw::ike {

// Each pair of a child's selectors is a policy, which belongs to the child that was installed last.
// A packet takes the matching policy with the longest prefixes. That policy admits the packets of
// the children that have exactly the selectors of its own, because those share a request ID.
// Of different policies with equal lengths the kernel takes the older, and this model takes none.
class LinuxPolicies {
 public:
  // children are the device's, oldest first. Their selectors are prefixes without ports.
  explicit LinuxPolicies(std::vector<proto::ChildSaParameters> children)
      : children_(std::move(children)) {}

  // Returns the child that sends from local_address to remote_address, or null.
  [[nodiscard]] const proto::ChildSaParameters* find_outbound_child(
      const IpAddress& local_address, const IpAddress& remote_address) const;
  // Whether the kernel delivers a packet from remote_address that arrives with spi.
  [[nodiscard]] bool accepts_inbound(Spi spi, const IpAddress& local_address,
                                     const IpAddress& remote_address) const;

 private:
  [[nodiscard]] const proto::ChildSaParameters* find_policy_owner(
      const IpAddress& local_address, const IpAddress& remote_address) const;

  std::vector<proto::ChildSaParameters> children_;
};

}  // namespace ipsecgw::ike
