// The payload of a drop_report record: a 64-bit packet count, and the name of the reason. Releases
// agree on the names, but not on the numbers.
#pragma once

#include <algorithm>
#include <optional>

#include "shared/common/bytes.h"
#include "shared/packet/drop_reason.h"

namespace ipsecgw {

// Packets of one tunnel that a front end has dropped since its previous report.
struct DropReport {
  DropReason reason{};
  std::uint64_t packet_count = 0;
};

[[nodiscard]] inline Bytes encode_drop_report(const DropReport& report) {
  const std::string_view name = to_string(report.reason);
  Bytes payload(sizeof(report.packet_count) + name.size());
  write_big_endian(payload.data(), report.packet_count);
  std::ranges::copy(name, &payload[sizeof(report.packet_count)]);
  return payload;
}

[[nodiscard]] inline std::optional<DropReport> parse_drop_report(ByteSpan payload) {
  if (payload.size() < sizeof(DropReport::packet_count)) return std::nullopt;
  const auto* name = std::ranges::find(
      drop_reason_names, as_string_view(payload.subspan(sizeof(DropReport::packet_count))));
  if (name == drop_reason_names.end()) return std::nullopt;
  return DropReport{static_cast<DropReason>(name - drop_reason_names.begin()),
                    read_big_endian<std::uint64_t>(payload.data())};
}

}  // namespace ipsecgw
