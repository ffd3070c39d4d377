#include "control_plane/ike/message.h"

#include "control_plane/ike/encoding/wire.h"
#include "shared/crypto/cipher.h"

namespace ipsecgw::ike {
namespace {

constexpr std::size_t first_type_offset = 16;
constexpr std::uint8_t major_version = 2;
constexpr std::uint8_t initiator_flag = 0x08;
constexpr std::uint8_t response_flag = 0x20;
constexpr std::size_t body_offset = Header::size + payload_header_size;
constexpr std::size_t fragment_position_size = 4;
constexpr std::size_t aead_iv_size = 8;

unsigned read_major_version(ByteSpan bytes) { return bytes[17] >> 4U; }

Header read_header(ByteSpan bytes) {
  return Header{.initiator_spi = read_big_endian<IkeSpi>(&bytes[0]),
                .responder_spi = read_big_endian<IkeSpi>(&bytes[8]),
                .exchange_type = ExchangeType{bytes[18]},
                .is_from_initiator = (bytes[19] & initiator_flag) != 0,
                .is_response = (bytes[19] & response_flag) != 0,
                .message_id = read_big_endian<MessageId>(&bytes[20])};
}

void write_header(const Header& header, PayloadType first_type, std::size_t message_size,
                  WireWriter& writer) {
  writer.write_integer<IkeSpi>(header.initiator_spi);
  writer.write_integer<IkeSpi>(header.responder_spi);
  writer.write_integer<std::uint8_t>(first_type);
  writer.write_integer<std::uint8_t>(major_version << 4U);
  writer.write_integer<std::uint8_t>(header.exchange_type);
  writer.write_integer<std::uint8_t>((header.is_from_initiator ? initiator_flag : 0) |
                                     (header.is_response ? response_flag : 0));
  writer.write_integer<MessageId>(header.message_id);
  writer.write_integer<std::uint32_t>(message_size);
}

void write_encrypted_headers(const Header& header, PayloadType encrypted_type,
                             PayloadType first_type, std::size_t message_size, WireWriter& writer) {
  write_header(header, encrypted_type, message_size, writer);
  writer.write_integer<std::uint8_t>(first_type);
  writer.write_integer<std::uint8_t>(0);
  writer.write_integer<std::uint16_t>(message_size - Header::size);
}

// The protection of one direction of an IKE SA. A message is laid out as
// header | Encrypted payload header | fragment position, if any | IV | text, which ends with the
// padding's size | ICV.
class Protection {
 public:
  Protection(const IkeSaKeys& keys, Role sender, bool is_fragment)
      : iv_offset_(body_offset + (is_fragment ? fragment_position_size : 0)),
        cipher_(get_properties(keys.suite.cipher)),
        integrity_(keys.suite.integrity),
        key_(keys.get_encryption_key(sender).first(cipher_.key_size)),
        salt_(keys.get_encryption_key(sender).last(cipher_.salt_size)),
        integrity_key_(keys.get_integrity_key(sender)) {}

  [[nodiscard]] std::size_t get_block_size() const {
    return cipher_.is_aead ? 1 : crypto::aes_block_size;
  }
  [[nodiscard]] std::size_t get_overhead() const { return get_text_offset() + get_icv_size(); }
  [[nodiscard]] MutableByteSpan get_text(MutableByteSpan message) const {
    return message.subspan(get_text_offset(), message.size() - get_overhead());
  }

  // Fills in the IV and the ICV.
  void encrypt_in_place(MutableByteSpan message, std::uint64_t aead_iv,
                        RandomSource& random) const {
    if (cipher_.is_aead) {
      write_big_endian(&message[iv_offset_], aead_iv);
      crypto::encrypt_aes_gcm(key_, make_nonce(message), message.first(iv_offset_),
                              get_text(message), message.last<crypto::gcm_tag_size>());
      return;
    }
    const auto iv = message.subspan(iv_offset_).first<crypto::aes_block_size>();
    random.fill_bytes(iv);
    crypto::encrypt_aes_cbc(key_, iv, get_text(message));
    std::ranges::copy(compute_icv(message), message.last(get_icv_size()).begin());
  }

  // Returns false if the ICV does not match.
  [[nodiscard]] bool decrypt_in_place(MutableByteSpan message) const {
    if (cipher_.is_aead) {
      return crypto::decrypt_aes_gcm(key_, make_nonce(message), message.first(iv_offset_),
                                     get_text(message), message.last<crypto::gcm_tag_size>());
    }
    if (!crypto::are_equal_in_constant_time(compute_icv(message), message.last(get_icv_size()))) {
      return false;
    }
    crypto::decrypt_aes_cbc(key_, message.subspan(iv_offset_).first<crypto::aes_block_size>(),
                            get_text(message));
    return true;
  }

 private:
  [[nodiscard]] std::size_t get_text_offset() const {
    return iv_offset_ + (cipher_.is_aead ? aead_iv_size : crypto::aes_block_size);
  }
  [[nodiscard]] std::size_t get_icv_size() const {
    return cipher_.is_aead ? crypto::gcm_tag_size
                           : crypto::get_icv_size(get_properties(integrity_).hash);
  }

  [[nodiscard]] std::array<std::uint8_t, crypto::gcm_nonce_size> make_nonce(
      ByteSpan message) const {
    std::array<std::uint8_t, crypto::gcm_nonce_size> nonce{};
    constexpr std::size_t salt_size = crypto::gcm_nonce_size - aead_iv_size;
    std::copy_n(salt_.begin(), salt_size, nonce.begin());
    std::copy_n(&message[iv_offset_], aead_iv_size, &nonce[salt_size]);
    return nonce;
  }

  [[nodiscard]] SecretBytes compute_icv(ByteSpan message) const {
    SecretBytes icv = crypto::compute_hmac(get_properties(integrity_).hash, integrity_key_,
                                           {message.first(message.size() - get_icv_size())});
    icv.resize(get_icv_size());
    return icv;
  }

  std::size_t iv_offset_;
  const CipherProperties& cipher_;
  Integrity integrity_;
  ByteSpan key_;
  ByteSpan salt_;
  ByteSpan integrity_key_;
};

}  // namespace

Expected<Header> parse_header(ByteSpan message) {
  ASSIGN_OR_RETURN(const ByteSpan bytes, WireReader(message).read_bytes("header", Header::size));
  if (const unsigned version = read_major_version(bytes); version != major_version) {
    return make_field_error(ErrorCode::invalid_argument, "major version", "is {}, expected {}",
                            version, major_version);
  }
  const ExchangeType exchange_type{bytes[18]};
  if ((exchange_type < ExchangeType::ike_sa_init || exchange_type > ExchangeType::informational) &&
      exchange_type != ExchangeType::ike_intermediate &&
      exchange_type != ExchangeType::ike_followup_ke) {
    return make_field_error(ErrorCode::invalid_argument, "exchange type", "{} is unknown",
                            bytes[18]);
  }
  if (const auto length = read_big_endian<std::uint32_t>(&bytes[24]); length != message.size()) {
    return make_field_error(ErrorCode::invalid_argument, "length",
                            "is {}, but the message has {} bytes", length, message.size());
  }
  return read_header(bytes);
}

std::optional<Header> parse_later_version_header(ByteSpan message) {
  if (message.size() < Header::size || read_major_version(message) <= major_version) {
    return std::nullopt;
  }
  return read_header(message);
}

Bytes encode_plain_message(const Header& header, const Payloads& payloads) {
  const PayloadChain chain = encode_payloads(payloads, header.exchange_type);
  WireWriter writer;
  write_header(header, chain.first_type, Header::size + chain.bytes.size(), writer);
  writer.write_bytes(chain.bytes);
  return writer.take_output();
}

Negotiated<Payloads> parse_plain_message(ByteSpan message) {
  return parse_payloads(
      {PayloadType{message[first_type_offset]}, copy_to_bytes(message.subspan(Header::size))});
}

Header make_header(const IkeSaKeys& keys, ExchangeType exchange_type, MessageId message_id,
                   bool is_response) {
  return {.initiator_spi = keys.initiator_spi,
          .responder_spi = keys.responder_spi,
          .exchange_type = exchange_type,
          .is_from_initiator = keys.is_initiator(),
          .is_response = is_response,
          .message_id = message_id};
}

Bytes encode_unprotected_message(const Header& header, const PayloadChain& chain) {
  WireWriter writer;
  write_encrypted_headers(header, PayloadType::encrypted, chain.first_type,
                          body_offset + chain.bytes.size(), writer);
  writer.write_bytes(chain.bytes);
  return writer.take_output();
}

std::optional<FragmentPosition> find_fragment_position(ByteSpan message) {
  if (message.size() < body_offset + fragment_position_size ||
      PayloadType{message[first_type_offset]} != PayloadType::encrypted_fragment) {
    return std::nullopt;
  }
  return FragmentPosition{read_big_endian<std::uint16_t>(&message[body_offset]),
                          read_big_endian<std::uint16_t>(&message[body_offset + 2])};
}

std::size_t get_max_fragment_overhead(const IkeSaKeys& keys) {
  const Protection protection(keys, keys.local_role, /*is_fragment=*/true);
  return protection.get_overhead() + protection.get_block_size();
}

Bytes encrypt_message(const IkeSaKeys& keys, const Header& header, const PayloadChain& chain,
                      std::uint64_t aead_iv, RandomSource& random,
                      std::optional<FragmentPosition> fragment) {
  const Protection protection(keys, keys.local_role, fragment.has_value());
  const std::size_t block_size = protection.get_block_size();
  const std::size_t padding_size = block_size - 1 - chain.bytes.size() % block_size;
  const std::size_t size = protection.get_overhead() + chain.bytes.size() + padding_size + 1;

  WireWriter writer;
  write_encrypted_headers(header,
                          fragment ? PayloadType::encrypted_fragment : PayloadType::encrypted,
                          chain.first_type, size, writer);
  if (fragment) {
    writer.write_integer<std::uint16_t>(fragment->number);
    writer.write_integer<std::uint16_t>(fragment->count);
  }
  Bytes message = writer.take_output();
  message.resize(size);

  const MutableByteSpan text = protection.get_text(message);
  std::ranges::copy(chain.bytes, text.begin());
  text.back() = static_cast<std::uint8_t>(padding_size);
  protection.encrypt_in_place(message, aead_iv, random);
  return message;
}

Expected<PayloadChain> decrypt_message(const IkeSaKeys& keys, ByteSpan message) {
  const bool is_fragment = find_fragment_position(message).has_value();
  const Protection protection(keys, invert_role(keys.local_role), is_fragment);
  if (!is_fragment && PayloadType{message[first_type_offset]} != PayloadType::encrypted) {
    return make_field_error(ErrorCode::invalid_argument, "first payload",
                            "has type {}, expected Encrypted", message[first_type_offset]);
  }
  const std::size_t overhead = protection.get_overhead();
  if (message.size() <= overhead ||
      (message.size() - overhead) % protection.get_block_size() != 0) {
    return make_field_error(ErrorCode::invalid_argument, "message",
                            "has {} bytes, expected {} plus a positive multiple of {}",
                            message.size(), overhead, protection.get_block_size());
  }
  Bytes decrypted = copy_to_bytes(message);
  if (!protection.decrypt_in_place(decrypted)) {
    return make_error(ErrorCode::unauthenticated, "the integrity check failed");
  }
  const ByteSpan text = protection.get_text(decrypted);
  if (text.back() >= text.size()) {
    return make_field_error(ErrorCode::invalid_argument, "pad length",
                            "is {}, expected less than {}", text.back(), text.size());
  }
  return PayloadChain{PayloadType{message[Header::size]},
                      copy_to_bytes(text.first(text.size() - 1 - text.back()))};
}

}  // namespace ipsecgw::ike
