#include "control_plane/api/fields/shared_rate_fields.h"

#include "control_plane/api/fields/outbound_rate_fields.h"
#include "control_plane/api/fields/timestamp.h"
#include "control_plane/placement/shared_commitment.h"

namespace ipsecgw {
namespace {

using Tenant = proto::TenantRecord;

constexpr FieldFlag flags = FieldFlag::nullable | FieldFlag::operator_write;

void set_shared_packet_rate(Tenant& tenant, std::uint64_t rate) {
  if (rate != 0) tenant.mutable_committed_rate()->set_packets_per_second(rate);
}

// field_name is that of the time in proto::ExtraRate.
void add_time_field(FieldTable<Tenant>& fields, const std::string& name,
                    const std::string& description, const std::string& field_name) {
  const auto* field = proto::ExtraRate::descriptor()->FindFieldByName(field_name);
  const auto* reflection = proto::ExtraRate::GetReflection();
  fields.add_setting(
      {name, FieldType::text, description, flags, "TIME"}, "extra_rate." + field_name,
      parse_or_none<parse_time>,
      [=](Tenant& tenant, WallTime time) {
        reflection->SetInt64(tenant.mutable_extra_rate(), field,
                             to_unix_milliseconds(std::chrono::floor<std::chrono::seconds>(time)));
      },
      [=](const Tenant& tenant) {
        const std::int64_t time = reflection->GetInt64(tenant.extra_rate(), field);
        return make_nullable(time != 0, format_timestamp(time));
      });
}

}  // namespace

void add_shared_rate_fields(FieldTable<Tenant>& fields) {
  fields.add_setting(
      {"committed_rate", FieldType::bit_rate,
       "Guaranteed bit rate in each direction that its tunnels share above their own, or none",
       flags},
      "committed_rate.bits_per_second", parse_or_none<parse_committed_rate>,
      [](Tenant& tenant, std::uint64_t rate) {
        tenant.mutable_committed_rate()->set_bits_per_second(rate);
      },
      [](const Tenant& tenant) {
        return make_null_if_zero(tenant.committed_rate().bits_per_second());
      });
  fields.add_setting(
      {"committed_packet_rate", FieldType::packet_rate,
       "Shared packet rate. Follows the bit rate if omitted, as a tunnel's does", flags},
      "committed_rate.packets_per_second", parse_committed_packet_rate, set_shared_packet_rate,
      [](const Tenant& tenant) {
        return make_null_if_zero(tenant.committed_rate().packets_per_second());
      });
  fields.set_computed_default([](Tenant& tenant, FieldInput& /*input*/) {
    set_shared_packet_rate(tenant,
                           get_default_packet_rate(tenant.committed_rate().bits_per_second()));
  });
  add_outbound_rate_fields(fields, flags);
  fields.add_setting(
      {"peak_rate", FieldType::bit_rate,
       "Highest total bit rate of its tunnels in each direction, or unlimited", flags},
      "peak_bits_per_second", parse_limit<parse_committed_rate>,
      [](Tenant& tenant, std::optional<std::uint64_t> rate) {
        tenant.set_peak_bits_per_second(rate.value_or(0));
      },
      [](const Tenant& tenant) { return make_null_if_zero(tenant.peak_bits_per_second()); });
  fields.add_setting(
      {"extra_rate", FieldType::bit_rate,
       "Added to committed_rate and peak_rate for a period, or none", flags},
      "extra_rate.bits_per_second", parse_or_none<parse_committed_rate>,
      [](Tenant& tenant, std::uint64_t rate) {
        tenant.mutable_extra_rate()->set_bits_per_second(rate);
      },
      [](const Tenant& tenant) {
        return make_null_if_zero(tenant.extra_rate().bits_per_second());
      });
  add_time_field(fields, "extra_rate_from", "Start of that period, or none for at once",
                 "start_unix_milliseconds");
  add_time_field(fields, "extra_rate_until", "End of that period", "end_unix_milliseconds");
}

}  // namespace ipsecgw
