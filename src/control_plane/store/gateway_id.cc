#include "control_plane/store/gateway_id.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include "shared/common/text.h"
#include "shared/crypto/hash.h"

namespace ipsecgw {
namespace {

constexpr std::string_view domain = ".ipsecgw.internal";
constexpr std::size_t max_size = 64;  // That of a certificate's common name.

std::string append_tag(std::string_view prefix, std::string_view tenant) {
  const std::string input = fmt::format("{}/{}", tenant, prefix);
  const Bytes digest = crypto::compute_digest(crypto::HashAlgorithm::sha256, {as_byte_span(input)});
  return fmt::format("{}-{:016x}{}", prefix, read_big_endian<std::uint64_t>(digest.data()), domain);
}

}  // namespace

std::string make_gateway_id(GatewayIdKind kind, std::uint32_t number, std::uint64_t uid,
                            std::string_view tenant) {
  return append_tag(fmt::format("{}{}-{:016x}", static_cast<char>(kind), number, uid), tenant);
}

Expected<std::string> parse_gateway_id(GatewayIdKind kind, std::string_view text) {
  std::string id = absl::AsciiStrToLower(std::string(trim_whitespace(text)));
  if (id.size() <= max_size && id.starts_with(static_cast<char>(kind)) && id.ends_with(domain) &&
      id.find_first_not_of("0123456789abcdef-", 1) == id.size() - domain.size()) {
    return id;
  }
  return make_error(ErrorCode::invalid_argument,
                    "expected the gateway_id of an exported {}, got {}",
                    kind == GatewayIdKind::tunnel ? "tunnel" : "endpoint", quote_text(text));
}

std::string make_gateway_host_name(const IpAddress& address) {
  return fmt::format("gateway-{:02x}{}", fmt::join(address.get_bytes(), ""), domain);
}

bool is_gateway_id_of_tenant(std::string_view gateway_id, std::string_view tenant) {
  return gateway_id == append_tag(gateway_id.substr(0, gateway_id.rfind('-')), tenant);
}

tl::unexpected<Error> make_duplicate_gateway_id_error(std::string_view gateway_id) {
  return make_field_error(ErrorCode::already_exists, "gateway_id",
                          "{} is in use; omit the field to get a new one", gateway_id);
}

}  // namespace ipsecgw
