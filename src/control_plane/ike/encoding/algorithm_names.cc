#include "control_plane/ike/encoding/algorithm_names.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>

#include "control_plane/ike/encoding/algorithms.h"

namespace ipsecgw::ike {
namespace {

// By the alias in lower case, without spaces, hyphens and underscores.
std::map<std::string, std::string> list_algorithm_aliases() {
  std::map<std::string, std::string> names{{"curve25519", "x25519"}};
  // Each pattern has "{}" for value.
  const auto add_aliases = [&names](std::string_view name, auto value,
                                    std::initializer_list<std::string_view> patterns) {
    const std::string full_name = fmt::format(fmt::runtime(name), value);
    names[full_name] = full_name;
    for (const std::string_view pattern : patterns) {
      names[fmt::format(fmt::runtime(pattern), value)] = full_name;
    }
  };
  for (const int bit_count : {128, 192, 256}) {
    add_aliases("aes{}", bit_count, {"aes{}cbc", "aescbc{}", "espaes{}", "esp{}aes"});
    add_aliases("aes{}gcm16", bit_count,
                {"aes{}gcm", "aes{}gcm128", "aesgcm{}", "aesgcm16{}", "gcmaes{}", "espgcm{}"});
  }
  add_aliases("chacha20poly1305", 0, {});
  add_aliases("sha1", 0, {"hmacsha1", "hmacsha196", "sha196", "espshahmac"});
  for (const int bit_count : {256, 384, 512}) {
    add_aliases("sha{}", bit_count, {"sha2{}", "hmacsha{}", "hmacsha2{}", "espsha{}hmac"});
    for (const char* prefix : {"hmacsha", "hmacsha2"}) {  // With the size of the truncated output.
      names[fmt::format("{}{}{}", prefix, bit_count, bit_count / 2)] =
          fmt::format("sha{}", bit_count);
    }
  }
  for (const DhGroup group :
       {DhGroup::modp_1024, DhGroup::modp_2048, DhGroup::modp_3072, DhGroup::modp_4096,
        DhGroup::p_256, DhGroup::p_384, DhGroup::p_521, DhGroup::x25519}) {
    add_aliases(to_string(group), static_cast<TransformCode>(group),
                {"{}", "group{}", "dh{}", "dhgroup{}"});
  }
  return names;
}

}  // namespace

std::string resolve_algorithm_alias(std::string_view text) {
  static const std::map<std::string, std::string> names = list_algorithm_aliases();
  std::string alias = absl::AsciiStrToLower(std::string(text));
  std::erase_if(alias, [](char character) {
    return character == ' ' || character == '-' || character == '_';
  });
  const auto name = names.find(alias);
  return name == names.end() ? std::string(text) : name->second;
}

}  // namespace ipsecgw::ike
