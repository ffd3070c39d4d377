#include "control_plane/api/entity_tag.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <google/protobuf/message.h>

#include "shared/common/text.h"
#include "shared/crypto/hash.h"

namespace ipsecgw {
namespace {

std::string format_digest(ByteSpan key, std::string_view content) {
  const SecretBytes digest =
      crypto::compute_hmac(crypto::HashAlgorithm::sha256, key, {as_byte_span(content)});
  return fmt::format("{:016x}", read_big_endian<std::uint64_t>(digest.data()));
}

std::string make_tag_prefix(ByteSpan key, const google::protobuf::Message& record) {
  return fmt::format("\"{}-", format_digest(key, record.SerializeAsString()));
}

bool has_tag_with_prefix(std::string_view header, std::string_view prefix) {
  const std::vector<std::string> tags = absl::StrSplit(std::string(header), ',');
  return std::any_of(tags.begin(), tags.end(), [&](const std::string& tag) {
    return trim_whitespace(tag) == "*" || trim_whitespace(tag).starts_with(prefix);
  });
}

}  // namespace

std::string make_entity_tag(ByteSpan key, const google::protobuf::Message& record,
                            std::string_view body) {
  return make_tag_prefix(key, record) + format_digest(key, body) + '"';
}

// If-None-Match uses the weak comparison.
bool matches_entity_tag(std::string_view if_none_match, std::string_view entity_tag) {
  return has_tag_with_prefix(if_none_match, entity_tag) ||
         has_tag_with_prefix(if_none_match, fmt::format("W/{}", entity_tag));
}

bool matches_record(std::string_view if_match, ByteSpan key,
                    const google::protobuf::Message& record) {
  return has_tag_with_prefix(if_match, make_tag_prefix(key, record));
}

}  // namespace ipsecgw
