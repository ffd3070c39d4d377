// The SA payload (RFC 7296, section 3.3).
#pragma once

#include <array>
#include <span>
#include <vector>

#include "control_plane/ike/encoding/algorithms.h"
#include "control_plane/ike/encoding/notify.h"

namespace ipsecgw::ike {

// The lists of a received proposal may hold values that are not enumerators.
struct Proposal {
  std::uint8_t number = 1;
  Protocol protocol = Protocol::ike;
  std::uint64_t spi = 0;  // Zero if absent, or if its size is not that of the protocol.
  std::vector<Cipher> ciphers;
  std::vector<Integrity> integrity_algorithms;
  std::vector<Prf> prfs;
  std::vector<DhGroup> groups;
  std::vector<Esn> esn_modes;
  std::vector<std::uint8_t> unknown_transform_types;         // Distinct. They are never encoded.
  std::array<std::vector<Kem>, 7> additional_key_exchanges;  // The transform types ADDKE1 to 7.

  bool operator==(const Proposal&) const = default;
};

[[nodiscard]] Expected<std::vector<Proposal>> parse_proposals(ByteSpan body);
[[nodiscard]] Bytes encode_proposals(std::span<const Proposal> proposals);

// Returns text of bounded length, as in "aes256gcm16/aes128gcm16-x25519-noesn, aes256gcm16-noesn".
[[nodiscard]] std::string format_proposals(std::span<const Proposal> proposals);

}  // namespace ipsecgw::ike
