#include "control_plane/api/fields/psk_fields.h"

#include <fmt/format.h>

#include "control_plane/store/tunnel_secrets.h"
#include "shared/common/unicode.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using Tunnel = proto::TunnelRecord;

constexpr std::size_t min_psk_size = 16;
constexpr std::size_t max_psk_size = 256;

// The error omits text, which is a secret.
Expected<std::string> parse_hex_psk(std::string_view text) {
  text = trim_whitespace(text);
  if (equals_ignoring_case(text.substr(0, 2), "0x")) text.remove_prefix(2);
  std::optional<std::string> psk = parse_hex_digits(text);
  if (psk) return std::move(*psk);
  return make_error(ErrorCode::invalid_argument, "expected pairs of hexadecimal digits");
}

// Returns why text is probably not the key that was meant, or null.
const char* find_psk_ambiguity(std::string_view text) {
  if (text.ends_with('\n') || text.ends_with('\r')) return "ends with a line break";
  if (replace_invisible_characters(text) != text) {
    return "has an invisible character or a space that is not ASCII, as text from a web page may";
  }
  if (text.starts_with("0x") && parse_hex_psk(text)) return "looks like a key in hexadecimal";
  return nullptr;
}

// A file that declares the stored key must apply, even if a new key could not be like it.
bool is_stored_psk(const std::string& psk, const FieldInput& input) {
  if (input.current_record == nullptr) return false;
  const Expected<SecretBytes> stored_psk =
      decrypt_psk(input.context.master_key, static_cast<const Tunnel&>(*input.current_record));
  return stored_psk && as_string_view(*stored_psk) == psk;
}

void set_psk(Tunnel& tunnel, const std::string& psk, FieldInput& input) {
  if (input.body.has_field("psk") && input.body.has_field("psk_hex")) {
    return input.body.reject_field("psk_hex", "cannot be given together with psk");
  }
  const char* const ambiguity = input.body.has_field("psk") ? find_psk_ambiguity(psk) : nullptr;
  if (ambiguity != nullptr && !is_stored_psk(psk, input)) {
    return input.body.reject_field(
        "psk", fmt::format("{}; correct it, or give the key's bytes as psk_hex", ambiguity));
  }
  if ((psk.size() < min_psk_size && !is_stored_psk(psk, input)) || psk.size() > max_psk_size) {
    return input.body.reject_field(
        input.body.has_field("psk") ? "psk" : "psk_hex",
        fmt::format("has {} bytes, expected {} to {}", psk.size(), min_psk_size, max_psk_size));
  }
  encrypt_psk(input.context.master_key, input.context.random, as_byte_span(psk), tunnel);
}

// 256 random bits as hexadecimal text, which every device accepts.
void generate_psk(Tunnel& tunnel, FieldInput& input) {
  SecretBytes psk(64);
  input.context.random.fill_bytes(psk);
  for (std::uint8_t& byte : psk) byte = "0123456789abcdef"[byte % 16];
  encrypt_psk(input.context.master_key, input.context.random, psk, tunnel);
}

// Returns null unless the key is UTF-8 that set_psk() accepts.
Json get_psk(const Tunnel& tunnel, const ControllerContext& context) {
  const Expected<SecretBytes> psk = decrypt_psk(context.master_key, tunnel);
  if (!psk || find_psk_ambiguity(as_string_view(*psk)) != nullptr) return nullptr;
  const Json text = as_string_view(*psk);
  const auto dump_text = [&](Json::error_handler_t handler) {
    return text.dump(-1, ' ', false, handler);
  };
  return dump_text(Json::error_handler_t::ignore) == dump_text(Json::error_handler_t::replace)
             ? text
             : Json();
}

Json get_hex_psk(const Tunnel& tunnel, const ControllerContext& context) {
  const Expected<SecretBytes> psk = decrypt_psk(context.master_key, tunnel);
  return psk ? Json(fmt::format("0x{:02x}", fmt::join(*psk, ""))) : Json();
}

}  // namespace

void add_psk_fields(FieldTable<Tunnel>& fields) {
  fields.add_setting(
      {"psk", FieldType::text, "Pre-shared key (initially random)", FieldFlag::secret},
      "encrypted_psk", parse_string, set_psk, get_psk);
  fields.set_computed_default(generate_psk);
  fields.add_setting({"psk_hex", FieldType::text, "The same key in hexadecimal, if it is not text",
                      FieldFlag::secret | FieldFlag::alternative},
                     "encrypted_psk", parse_hex_psk, set_psk, get_hex_psk);
}

}  // namespace ipsecgw
