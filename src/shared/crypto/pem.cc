#include "shared/crypto/pem.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <openssl/pem.h>

#include <optional>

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

}  // namespace

Expected<std::vector<SecretBytes>> decode_pem(std::string_view text, std::string_view label) {
  const OpenSslErrorScope error_scope;
  std::string lines;
  for (const auto line : absl::StrSplit(std::string(text), '\n', absl::SkipWhitespace())) {
    absl::StrAppend(&lines, absl::StripAsciiWhitespace(line), "\n");
  }
  const BioPointer input(check_openssl_object(
      BIO_new_mem_buf(lines.data(), static_cast<int>(lines.size())), "BIO_new_mem_buf"));
  std::vector<SecretBytes> contents;
  while (std::optional<PemBlock> block = read_block(input.get())) {
    if (!block->label.ends_with(label)) continue;
    if (block->is_encrypted) {
      return make_error(ErrorCode::invalid_argument,
                        "the {} has a passphrase; remove it with `openssl pkey`", label);
    }
    contents.push_back(std::move(block->content));
  }
  if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE) {
    return make_error(ErrorCode::invalid_argument, "a PEM block is truncated or malformed");
  }
  if (contents.empty()) {
    return make_error(ErrorCode::invalid_argument, "expected PEM text with -----BEGIN {}-----",
                      label);
  }
  return contents;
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
