#include "shared/common/unicode.h"

#include <absl/strings/ascii.h>
#include <unicode/uchar.h>
#include <unicode/unistr.h>
#include <unicode/usprep.h>
#include <unicode/utf8.h>

#include <algorithm>

#include "shared/common/error.h"

namespace ipsecgw {
namespace {

const UStringPrepProfile* open_ldap_profile() {
  UErrorCode status = U_ZERO_ERROR;
  const UStringPrepProfile* profile = usprep_openByType(USPREP_RFC4518_LDAP_CI, &status);
  IPSECGW_CHECK(profile != nullptr, "ICU has no profile for RFC 4518: {}", u_errorName(status));
  return profile;
}

std::optional<std::string> apply_ldap_profile(std::string_view text) {
  static const UStringPrepProfile* const profile = open_ldap_profile();
  // A byte that is not UTF-8 becomes U+FFFD, which the profile prohibits.
  const icu::UnicodeString input = icu::UnicodeString::fromUTF8(text);
  std::u16string output;
  UErrorCode status = U_BUFFER_OVERFLOW_ERROR;
  // The first call returns the size.
  while (status == U_BUFFER_OVERFLOW_ERROR) {
    status = U_ZERO_ERROR;
    output.resize(usprep_prepare(profile, input.getBuffer(), input.length(), output.data(),
                                 static_cast<std::int32_t>(output.size()), USPREP_ALLOW_UNASSIGNED,
                                 nullptr, &status));
  }
  if (U_FAILURE(status) != 0) return std::nullopt;
  std::string folded;
  return icu::UnicodeString(output.data(), static_cast<std::int32_t>(output.size()))
      .toUTF8String(folded);
}

}  // namespace

std::optional<std::string> fold_text(std::string_view text) {
  // The RFC would remove them, so that "a\0b" matched "ab".
  if (std::ranges::any_of(text, absl::ascii_iscntrl)) return std::nullopt;
  std::optional<std::string> folded = std::ranges::all_of(text, absl::ascii_isascii)
                                          ? absl::AsciiStrToLower(std::string(text))
                                          : apply_ldap_profile(text);
  if (folded) absl::RemoveExtraAsciiWhitespace(&*folded);
  return folded;
}

std::string replace_invisible_characters(std::string_view text) {
  if (std::ranges::all_of(text, absl::ascii_isascii)) return std::string(text);
  std::string visible_text;
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(text.data());
  const auto size = static_cast<std::int32_t>(text.size());
  for (std::int32_t offset = 0; offset < size;) {
    const std::int32_t start_offset = offset;
    UChar32 character = 0;
    U8_NEXT(bytes, offset, size, character);
    if (character > 0x7f && u_charType(character) == U_SPACE_SEPARATOR) {
      visible_text += ' ';
    } else if (character < 0 ||
               u_hasBinaryProperty(character, UCHAR_DEFAULT_IGNORABLE_CODE_POINT) == 0) {
      visible_text += text.substr(start_offset, offset - start_offset);
    }
  }
  return visible_text;
}

}  // namespace ipsecgw
