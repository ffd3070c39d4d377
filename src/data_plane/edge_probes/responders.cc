#include "data_plane/edge_probes/responders.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "data_plane/edge_probes/probe_format.h"
#include "shared/common/field_reader.h"
#include "shared/common/text.h"
#include "shared/packet/ip_packet.h"

namespace ipsecgw {
namespace {

Expected<Endpoint> parse_responder(std::string_view text, const IpAddress& source) {
  const Expected<IpAddress> address = IpAddress::parse(text);
  Expected<Endpoint> responder =
      address ? Endpoint{*address, icmp_responder_port} : Endpoint::parse(text);
  if (!responder || (!address && responder->port == 0) || is_unspecified(responder->address)) {
    return make_error(
        ErrorCode::invalid_argument,
        "expected ADDRESS for ping, ADDRESS:PORT for UDP echo, or only `none`, got {}",
        quote_text(text));
  }
  if (responder->address.get_family() != source.get_family() || responder->address == source) {
    return make_error(ErrorCode::invalid_argument,
                      "expected another address with the IP version of {}, got {}",
                      source.to_string(), quote_text(text));
  }
  return responder;
}

Expected<std::vector<Endpoint>> parse_responders(const std::vector<std::string>& texts,
                                                 const IpAddress& source) {
  std::vector<Endpoint> responders;
  if (texts.size() == 1 && equals_ignoring_case(texts.front(), "none")) return responders;
  for (const std::string& text : texts) {
    ASSIGN_OR_RETURN(const Endpoint responder, parse_responder(text, source));
    if (std::ranges::count(responders, responder) == 0) responders.push_back(responder);
    if (responders.size() > max_responder_count) {
      return make_error(ErrorCode::invalid_argument, "expected at most {} responders, got {}",
                        max_responder_count, texts.size());
    }
  }
  return responders;
}

bool is_loopback_address(const IpAddress& address) {
  return IpPrefix::parse(address.is_ipv4() ? "127.0.0.0/8" : "::1").value().contains(address);
}

}  // namespace

Responders read_responders(FieldReader& reader, const PerEdgeSide<IpAddress>& sources,
                           std::string_view condition) {
  Responders responders;
  for (std::size_t index = 0; index < edge_side_count; ++index) {
    const std::string_view name = responder_field_names[index];
    std::vector<std::string> texts;
    for (const std::string& element : reader.read_optional_list(name, parse_string)) {
      for (const auto text : absl::StrSplit(element, absl::ByAnyChar(", "), absl::SkipEmpty())) {
        texts.emplace_back(text);
      }
    }
    if (texts.empty() && !condition.empty() && !is_loopback_address(sources[index])) {
      reader.reject_field(
          name, fmt::format("is required with {}: add `peer_responders: [ADDRESS, ...]` and "
                            "`tenant_responders: [ADDRESS, ...]`, hosts that answer ping beyond "
                            "the routers toward devices and toward VTEPs, to the inventory's "
                            "front-end group or to the role file; `none` leaves a side untested",
                            condition));
    }
    if (Expected<std::vector<Endpoint>> parsed = parse_responders(texts, sources[index])) {
      responders[index] = std::move(*parsed);
    } else {
      reader.reject_field(name, parsed.error().message);
    }
  }
  return responders;
}

}  // namespace ipsecgw
