#include "shared/crypto/pem.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <openssl/pem.h>

#include <optional>

#include "shared/common/file.h"
#include "shared/common/unicode.h"
#include "shared/crypto/credential_file.h"
#include "shared/crypto/der.h"

namespace ipsecgw::crypto {
namespace {

using BioPointer = OpenSslPointer<BIO, BIO_free>;

struct PemBlock {
  std::string label;
  bool is_encrypted = false;
  SecretBytes content;
};

std::optional<PemBlock> read_block(BIO* input) {
  char* label = nullptr;
  char* header = nullptr;
  std::uint8_t* content = nullptr;
  std::int64_t size = 0;
  if (PEM_read_bio(input, &label, &header, &content, &size) != 1) return std::nullopt;
  PemBlock block{label, *header != '\0' || std::string_view(label).starts_with("ENCRYPTED"),
                 copy_to_secret(ByteSpan(content, size))};
  OPENSSL_free(label);
  OPENSSL_free(header);
  OPENSSL_clear_free(content, size);
  return block;
}

// Whether line is meant as the first or last one of a block, even if its dashes are damaged.
bool resembles_boundary(absl::string_view line) {
  if (absl::StartsWith(line, "#")) return false;
  const std::string upper_case_line = absl::AsciiStrToUpper(line);
  line.remove_prefix(std::ranges::find_if(line, absl::ascii_isalnum) - line.begin());
  return absl::StartsWith(line, "BEGIN ") || absl::StartsWith(line, "END ") ||
         absl::StrContains(upper_case_line, "--BEGIN") ||
         absl::StrContains(upper_case_line, "--END");
}

}  // namespace

Expected<std::vector<SecretBytes>> decode_pem(std::string_view text, std::string_view label) {
  const OpenSslErrorScope error_scope;
  std::string lines;
  std::size_t boundary_count = 0;
  // Each of several concatenated files may have a byte order mark.
  for (absl::string_view line : absl::StrSplit(replace_invisible_characters(text),
                                               absl::ByAnyChar("\r\n"), absl::SkipWhitespace())) {
    line = absl::StripAsciiWhitespace(line);
    if (resembles_boundary(line)) ++boundary_count;
    absl::StrAppend(&lines, line, "\n");
  }
  const BioPointer input(check_openssl_object(
      BIO_new_mem_buf(lines.data(), static_cast<int>(lines.size())), "BIO_new_mem_buf"));
  std::vector<SecretBytes> contents;
  std::size_t block_count = 0;
  while (std::optional<PemBlock> block = read_block(input.get())) {
    ++block_count;
    // A Windows authority labels PKCS #7 as a certificate.
    if (const auto file = decode_pkcs7(block->content)) {
      std::ranges::copy(file->get_objects(label), std::back_inserter(contents));
      continue;
    }
    if (!block->label.ends_with(label)) continue;
    if (block->is_encrypted) {
      return make_error(ErrorCode::invalid_argument,
                        "the {} has a passphrase; remove it with `openssl pkey`", label);
    }
    contents.push_back(std::move(block->content));
  }
  // OpenSSL skips a block whose first line is damaged, as text between blocks.
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE ||
      boundary_count != 2 * block_count) {
    return make_error(ErrorCode::invalid_argument,
                      "a PEM block is truncated or malformed; expected Base64 between the lines "
                      "-----BEGIN {0}----- and -----END {0}-----",
                      label);
  }
  if (contents.empty()) {
    return make_error(ErrorCode::invalid_argument, "expected PEM text with -----BEGIN {}-----",
                      label);
  }
  return contents;
}

Expected<std::string> read_certificate_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  ASSIGN_OR_RETURN(const auto blocks, decode_pem(text, certificate_label));
  std::string normalized_text;
  for (const SecretBytes& der : blocks) normalized_text += encode_pem(der, certificate_label);
  return normalized_text;
}

std::string encode_pem(ByteSpan der, std::string_view label) {
  const BioPointer output(check_openssl_object(BIO_new(BIO_s_mem()), "BIO_new"));
  check_openssl_call(
      PEM_write_bio(output.get(), std::string(label).c_str(), "", der.data(), std::ssize(der)) > 0,
      "PEM_write_bio");
  char* text = nullptr;
  const std::size_t size = BIO_get_mem_data(output.get(), &text);
  return {text, size};
}

}  // namespace ipsecgw::crypto
