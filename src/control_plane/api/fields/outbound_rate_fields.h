#pragma once

#include "control_plane/api/fields/field_table.h"

namespace ipsecgw {

// Adds the fields that give a TunnelRecord or TenantRecord another commitment toward the device.
template <typename Record>
void add_outbound_rate_fields(FieldTable<Record>& fields, FieldFlag flags) {
  fields.add_setting(
      {"outbound_committed_rate", FieldType::bit_rate,
       "Replaces committed_rate toward the device, or none", flags | FieldFlag::nullable},
      "outbound_committed_rate.bits_per_second", parse_or_none<parse_committed_rate>,
      [](Record& record, std::uint64_t rate) {
        record.mutable_outbound_committed_rate()->set_bits_per_second(rate);
      },
      [](const Record& record) {
        return make_null_if_zero(record.outbound_committed_rate().bits_per_second());
      });
  fields.add_setting(
      {"outbound_committed_packet_rate", FieldType::packet_rate,
       "Replaces committed_packet_rate toward the device, or none for the same packet size",
       flags | FieldFlag::nullable},
      "outbound_committed_rate.packets_per_second", parse_or_none<parse_committed_packet_rate>,
      [](Record& record, std::uint64_t rate) {
        record.mutable_outbound_committed_rate()->set_packets_per_second(rate);
      },
      [](const Record& record) {
        return make_null_if_zero(record.outbound_committed_rate().packets_per_second());
      });
}

}  // namespace ipsecgw
