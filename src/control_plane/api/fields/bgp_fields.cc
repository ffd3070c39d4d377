#include "control_plane/api/fields/bgp_fields.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "control_plane/api/fields/prefix_lists.h"
#include "control_plane/api/fields/timestamp.h"
#include "control_plane/store/learned_routes.h"

namespace ipsecgw {
namespace {

constexpr std::size_t max_allowed_prefix_count = 64;

// FieldReader treats a type with to_string() as text, and so refuses JSON's number 1.10, which it
// cannot tell from 1.1.
struct AsNumber {
  [[nodiscard]] std::string to_string() const { return std::to_string(value); }

  std::uint32_t value = 0;
};

// Accepts "65010", "AS65010" and the dotted form "1.10" of RFC 5396.
Expected<AsNumber> parse_as_number(std::string_view text) {
  constexpr std::uint32_t as_trans = 23'456;  // RFC 6793.
  std::string digits(trim_whitespace(text));
  if (absl::StartsWithIgnoreCase(digits, "as")) digits.erase(0, 2);
  const std::size_t dot_index = digits.find('.');
  std::uint32_t number = 0;
  std::uint32_t low_half = 0;
  bool is_valid = absl::SimpleAtoi(digits.substr(0, dot_index), &number);
  if (dot_index != std::string::npos) {
    is_valid = is_valid && absl::SimpleAtoi(digits.substr(dot_index + 1), &low_half) &&
               std::max(number, low_half) <= UINT16_MAX;
    number = number << 16U | low_half;
  }
  if (!is_valid) {
    return make_error(ErrorCode::invalid_argument,
                      "expected an AS number from 1 to 4294967294, got {}", quote_text(text));
  }
  // RFC 7607 and RFC 7300 reserve the others.
  if (number == 0 || number == as_trans || number == UINT16_MAX || number == UINT32_MAX) {
    return make_error(ErrorCode::invalid_argument, "AS number {} is reserved", number);
  }
  return AsNumber{number};
}

void add_bgp_status_fields(FieldTable<proto::TunnelRecord>& fields) {
  const auto add_field = [&](const FieldSpec& spec,
                             nlohmann::json (*get_value)(const proto::BgpRecord&)) {
    fields.add_status(spec, [get_value](const proto::TunnelRecord& tunnel,
                                        const ControllerContext& context) {
      if (!has_bgp(tunnel)) return nlohmann::json();
      return get_value(get_bgp_record(tunnel, context.state.sessions.find_record(tunnel.index())));
    });
  };
  add_field(make_bgp_state_spec(), [](const proto::BgpRecord& bgp) {
    return nlohmann::json(get_bgp_state_name(bgp.state()));
  });
  add_field({"bgp_state_time", FieldType::text, "When bgp_state last changed, in RFC 3339 form",
             FieldFlag::nullable},
            [](const proto::BgpRecord& bgp) {
              const std::int64_t time = bgp.state_change_unix_milliseconds();
              return make_nullable(time != 0, format_timestamp(time));
            });
  add_field(
      {"bgp_last_error", FieldType::text, "Why the last BGP connection ended", FieldFlag::nullable},
      [](const proto::BgpRecord& bgp) {
        return make_nullable(!bgp.last_error().empty(), bgp.last_error());
      });
  add_field({"bgp_learned_prefix_count", FieldType::integer, "Routes accepted from the device",
             FieldFlag::nullable},
            [](const proto::BgpRecord& bgp) { return nlohmann::json(bgp.learned_prefix_count()); });
}

}  // namespace

FieldSpec make_bgp_state_spec() {
  return {"bgp_state", FieldType::text, "Of its BGP session, if it has a bgp_peer_as",
          FieldFlag::nullable, "idle|connect|open_confirm|established"};
}

void add_bgp_fields(FieldTable<proto::NetworkRecord>& fields) {
  fields.add_setting(
      {"bgp_local_as", FieldType::integer, "The gateway's AS number in BGP sessions",
       FieldFlag::none, "NUMBER", default_bgp_local_as},
      "bgp_local_as", parse_as_number,
      [](proto::NetworkRecord& network, AsNumber number) {
        network.set_bgp_local_as(number.value);
      },
      get_bgp_local_as);
}

void add_bgp_fields(FieldTable<proto::TunnelRecord>& fields) {
  using Tunnel = proto::TunnelRecord;
  fields.add_setting(
      {"bgp_peer_as", FieldType::integer,
       "The device's AS number, if it routes by BGP at an inside address. Or none",
       FieldFlag::nullable, "NUMBER"},
      "bgp_peer_as", parse_or_none<parse_as_number>,
      [](Tunnel& tunnel, AsNumber number) { tunnel.set_bgp_peer_as(number.value); },
      [](const Tunnel& tunnel) { return make_null_if_zero(tunnel.bgp_peer_as()); });
  fields.add_setting({"bgp_max_prefixes", FieldType::integer,
                      "How many prefixes the gateway learns from the device", FieldFlag::none,
                      "COUNT", default_bgp_prefix_quota},
                     "bgp_max_prefix_count", IntegerParser<std::uint32_t>{1, max_bgp_prefix_quota},
                     &Tunnel::set_bgp_max_prefix_count, get_bgp_max_prefix_count);
  fields.add_list_setting(
      {"bgp_allowed_prefixes", FieldType::text,
       "Ranges in which the device may announce prefixes. If empty, it may announce any",
       FieldFlag::none, "PREFIX", nullptr, "--bgp-allowed-prefix"},
      "bgp_allowed_prefixes", {0, max_allowed_prefix_count}, IpPrefix::parse,
      [](Tunnel& tunnel, const std::vector<IpPrefix>& prefixes, FieldInput& input) {
        *tunnel.mutable_bgp_allowed_prefixes() =
            encode_disjoint_prefixes(prefixes, "bgp_allowed_prefixes", input.body);
      },
      [](const Tunnel& tunnel) { return format_prefixes(tunnel.bgp_allowed_prefixes()); });
  add_bgp_status_fields(fields);
}

}  // namespace ipsecgw
