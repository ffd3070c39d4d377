#include "control_plane/api/fields/psk_fields.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include "control_plane/store/tunnel_secrets.h"
#include "shared/common/text.h"
#include "shared/common/unicode.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;
using Tunnel = proto::TunnelRecord;

struct SharedKeyKind {
  const char* name;
  const char* hex_name;
  const char* record_path;
  std::size_t min_size;
  bool is_optional;  // An empty key stands for none.
  decltype(&encrypt_psk) encrypt_key;
  decltype(&decrypt_psk) decrypt_key;
};

constexpr SharedKeyKind psk_kind{"psk", "psk_hex",   "encrypted_psk", 16,
                                 false, encrypt_psk, decrypt_psk};
// RFC 8784, section 6, asks for 256 bits of entropy.
constexpr SharedKeyKind ppk_kind{"ppk", "ppk_hex",   "encrypted_ppk", 32,
                                 true,  encrypt_ppk, decrypt_ppk};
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
bool is_stored_key(const SharedKeyKind& kind, const std::string& key, const FieldInput& input) {
  if (input.current_record == nullptr) return false;
  const Expected<SecretBytes> stored_key =
      kind.decrypt_key(input.context.master_key, static_cast<const Tunnel&>(*input.current_record));
  return stored_key && as_string_view(*stored_key) == key;
}

void set_shared_key(const SharedKeyKind& kind, Tunnel& tunnel, const std::string& key,
                    FieldInput& input) {
  const bool is_text = input.body.has_field(kind.name);
  if (is_text && input.body.has_field(kind.hex_name)) {
    return input.body.reject_field(kind.hex_name,
                                   fmt::format("cannot be given together with {}", kind.name));
  }
  const char* const ambiguity = is_text ? find_psk_ambiguity(key) : nullptr;
  if (ambiguity != nullptr && !is_stored_key(kind, key, input)) {
    return input.body.reject_field(
        kind.name,
        fmt::format("{}; correct it, or give the key's bytes as {}", ambiguity, kind.hex_name));
  }
  const bool is_too_short = key.size() < kind.min_size && !(kind.is_optional && key.empty());
  if ((is_too_short && !is_stored_key(kind, key, input)) || key.size() > max_psk_size) {
    return input.body.reject_field(
        is_text ? kind.name : kind.hex_name,
        fmt::format("has {} bytes, expected {} to {}", key.size(), kind.min_size, max_psk_size));
  }
  kind.encrypt_key(input.context.master_key, input.context.random, as_byte_span(key), tunnel);
}

// About 256 random bits as hexadecimal text, which every device accepts. Some gateways refuse a
// key that starts with 0.
void generate_shared_key(const SharedKeyKind& kind, Tunnel& tunnel, FieldInput& input) {
  SecretBytes key(64);
  do {
    input.context.random.fill_bytes(key);
  } while (key.front() % 16 == 0);
  for (std::uint8_t& byte : key) byte = "0123456789abcdef"[byte % 16];
  kind.encrypt_key(input.context.master_key, input.context.random, key, tunnel);
}

// An export without secrets has this field, so a tunnel that is created from it gets a ppk too.
void set_ppk_presence(Tunnel& tunnel, bool has_ppk, FieldInput& input) {
  if (input.body.has_field(ppk_kind.name) || input.body.has_field(ppk_kind.hex_name)) {
    if (has_ppk == tunnel.encrypted_ppk().empty())
      input.body.reject_field("has_ppk", "contradicts the ppk; omit one of them");
    return;
  }
  if (!has_ppk) return;
  input.depends_on_current_record = true;
  const auto* current = static_cast<const Tunnel*>(input.current_record);
  if (current == nullptr || current->encrypted_ppk().empty())
    return generate_shared_key(ppk_kind, tunnel, input);
  tunnel.set_encrypted_ppk(current->encrypted_ppk());
}

// Returns null unless the key is UTF-8 that set_shared_key() accepts.
Json get_text_key(const SharedKeyKind& kind, const Tunnel& tunnel,
                  const ControllerContext& context) {
  const Expected<SecretBytes> psk = kind.decrypt_key(context.master_key, tunnel);
  if (!psk || psk->empty() || find_psk_ambiguity(as_string_view(*psk)) != nullptr) return nullptr;
  const Json text = as_string_view(*psk);
  const auto dump_text = [&](Json::error_handler_t handler) {
    return text.dump(-1, ' ', false, handler);
  };
  return dump_text(Json::error_handler_t::ignore) == dump_text(Json::error_handler_t::replace)
             ? text
             : Json();
}

Json get_hex_key(const SharedKeyKind& kind, const Tunnel& tunnel,
                 const ControllerContext& context) {
  const Expected<SecretBytes> psk = kind.decrypt_key(context.master_key, tunnel);
  return psk && !psk->empty() ? Json(fmt::format("0x{:02x}", fmt::join(*psk, ""))) : Json();
}

void add_text_key_field(FieldTable<Tunnel>& fields, const SharedKeyKind& kind,
                        const char* description) {
  fields.add_setting({kind.name, FieldType::text, description, FieldFlag::secret}, kind.record_path,
                     parse_string, std::bind_front(set_shared_key, kind),
                     std::bind_front(get_text_key, kind));
}

void add_hex_key_field(FieldTable<Tunnel>& fields, const SharedKeyKind& kind) {
  fields.add_setting(
      {kind.hex_name, FieldType::text, "The same key in hexadecimal, if it is not text",
       FieldFlag::secret | FieldFlag::alternative},
      kind.record_path, parse_hex_psk, std::bind_front(set_shared_key, kind),
      std::bind_front(get_hex_key, kind));
}

// The alphabet needs no escape in any device's configuration.
Expected<std::string> parse_ppk_id(std::string_view text) {
  constexpr std::size_t max_size = 64;
  text = trim_whitespace(text);
  if (equals_ignoring_case(text, "none")) return "";
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || absl::StrContains(".-_@", character);
  };
  if (!text.empty() && text.size() <= max_size && absl::ascii_isalnum(text.front()) &&
      std::ranges::all_of(text, is_allowed)) {
    return std::string(text);
  }
  return make_error(
      ErrorCode::invalid_argument,
      "expected 1 to {} letters, digits and '.-_@' that begin with a letter or digit, got {}",
      max_size, quote_text(text));
}

}  // namespace

void add_psk_fields(FieldTable<Tunnel>& fields) {
  add_text_key_field(fields, psk_kind, "Pre-shared key (initially random)");
  fields.set_computed_default(std::bind_front(generate_shared_key, psk_kind));
  add_hex_key_field(fields, psk_kind);
  add_text_key_field(fields, ppk_kind, "Post-quantum pre-shared key (RFC 8784), or empty for none");
  add_hex_key_field(fields, ppk_kind);
  fields.add_setting(
      {"ppk_id", FieldType::text, "The ppk's name, or none for the gateway_id", FieldFlag::nullable,
       "NAME"},
      "ppk_id", parse_ppk_id,
      [](Tunnel& tunnel, const std::string& ppk_id) { tunnel.set_ppk_id(ppk_id); },
      [](const Tunnel& tunnel) {
        return make_nullable(!tunnel.ppk_id().empty(), tunnel.ppk_id());
      });
  fields.add_setting({"has_ppk", FieldType::boolean,
                      "Whether each handshake must use a ppk. true generates one if there is none",
                      FieldFlag::filter},
                     ppk_kind.record_path, parse_boolean, set_ppk_presence,
                     [](const Tunnel& tunnel) { return !tunnel.encrypted_ppk().empty(); });
}

}  // namespace ipsecgw
