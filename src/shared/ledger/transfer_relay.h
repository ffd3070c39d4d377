// Carries transfer messages and claims through a third node, if the target of an acquire cannot
// reach the source or one of its witnesses. The payload of each relay kind is
//
//   incarnation (16) | port (2) | address size (1) | address (16) | TransferBatch
//
// and names the recipient on the way to the relay, and the sender on the way from it.
#pragma once

#include "shared/ledger/node_channel.h"

namespace ipsecgw {

inline constexpr std::size_t relay_header_size = 35;

[[nodiscard]] Bytes add_relay_header(const NodeAddress& node, ByteSpan payload);

// Returns a message of the kind transfer, whose sender is the node that the header names.
[[nodiscard]] Expected<NodeMessage, DropReason> remove_relay_header(const NodeMessage& message);

// Passes a message of the kind transfer_to_relay or claim_to_relay on.
[[nodiscard]] Expected<void, DropReason> relay_transfer(const NodeMessage& message,
                                                        NodeChannel& channel);

}  // namespace ipsecgw
