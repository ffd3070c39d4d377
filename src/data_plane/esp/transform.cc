#include "data_plane/esp/transform.h"

#include <cstring>
#include <memory>

namespace ipsecgw::esp {
namespace {

static_assert(sizeof(Transform) == 1024);

constexpr std::size_t salt_size = 4;
constexpr std::size_t high_bits_size = sizeof(std::uint32_t);

// Returns nullopt for an AEAD cipher.
std::optional<crypto::HashAlgorithm> find_hmac_hash(proto::EspCipher cipher) {
  switch (cipher) {
    case proto::ESP_CIPHER_AES_CBC_SHA1:
      return crypto::HashAlgorithm::sha1;
    case proto::ESP_CIPHER_AES_CBC_SHA256:
      return crypto::HashAlgorithm::sha256;
    case proto::ESP_CIPHER_AES_CBC_SHA384:
      return crypto::HashAlgorithm::sha384;
    case proto::ESP_CIPHER_AES_CBC_SHA512:
      return crypto::HashAlgorithm::sha512;
    default:
      return std::nullopt;
  }
}

CbcHmacKey::Block read_cbc_iv(ByteSpan packet) {
  CbcHmacKey::Block iv;
  std::memcpy(iv.data(), &packet[Header::size], iv.size());
  return iv;
}

// RFC 4303, section 2.2.1: with ESN, the HMAC also covers these bits, after the ciphertext.
void write_high_bits(std::uint8_t* output, SequenceNumber sequence_number) {
  write_big_endian(output, static_cast<std::uint32_t>(sequence_number >> 32));
}

}  // namespace

Expected<InnerPacket, DecryptError> extract_inner_packet(MutableByteSpan plaintext) {
  const MutableByteSpan padded_payload = plaintext.first(plaintext.size() - trailer_size);
  const std::size_t padding_size = plaintext[padded_payload.size()];
  const std::uint8_t next_header = plaintext.back();
  // RFC 4303, section 2.6: the other plaintext fields of a dummy packet need not be well-formed.
  if (next_header == next_header_none) return make_unexpected(DecryptError::dummy_packet);
  if (padding_size > padded_payload.size()) return make_unexpected(DecryptError::invalid_padding);
  const MutableByteSpan payload = padded_payload.first(padded_payload.size() - padding_size);
  for (std::size_t index = 0; index < padding_size; ++index) {
    if (padded_payload[payload.size() + index] != index + 1) {
      return make_unexpected(DecryptError::invalid_padding);
    }
  }
  const auto info = parse_ip_packet(payload);
  if (!info || next_header != get_next_header(payload)) {
    return make_unexpected(DecryptError::invalid_inner_packet);
  }
  return InnerPacket{payload.first(info->total_size), *info};
}

std::size_t get_keying_material_size(proto::EspCipher cipher) {
  IPSECGW_CHECK(cipher != proto::ESP_CIPHER_UNSPECIFIED && proto::EspCipher_IsValid(cipher),
                "unsupported cipher={}", static_cast<int>(cipher));
  const std::optional<crypto::HashAlgorithm> hash = find_hmac_hash(cipher);
  return (cipher == proto::ESP_CIPHER_AES_128_GCM ? 16 : 32) +
         (hash ? crypto::get_digest_size(*hash) : salt_size);
}

// Constructing a key may overwrite its tail padding, where the other members are, so both
// constructors assign those afterwards.
Transform::Transform(proto::EspCipher cipher, ByteSpan keying_material, Spi spi, bool uses_esn) {
  if (const auto hash = find_hmac_hash(cipher)) {
    install_cbc_key(*hash, keying_material);
  } else {
    install_aead_key(cipher, keying_material);
  }
  uses_esn_ = uses_esn;
  spi_ = spi;
}

Transform::Transform(const Transform& other) {
  if (other.mode_ == Mode::gcm) std::construct_at(&key_.gcm, other.key_.gcm);
  if (other.mode_ == Mode::chacha) std::construct_at(&key_.chacha, other.key_.chacha);
  if (other.mode_ == Mode::cbc) std::construct_at(&key_.cbc, other.key_.cbc);
  mode_ = other.mode_;
  uses_esn_ = other.uses_esn_;
  payload_offset_ = other.payload_offset_;
  max_padding_size_ = other.max_padding_size_;
  icv_size_ = other.icv_size_;
  spi_ = other.spi_;
  salt_ = other.salt_;
}

Transform::~Transform() {
  const Mode mode = mode_;
  if (mode == Mode::gcm) std::destroy_at(&key_.gcm);
  if (mode == Mode::chacha) std::destroy_at(&key_.chacha);
  if (mode == Mode::cbc) std::destroy_at(&key_.cbc);
}

void Transform::install_aead_key(proto::EspCipher cipher, ByteSpan keying_material) {
  const std::size_t expected_size = get_keying_material_size(cipher);
  IPSECGW_CHECK(keying_material.size() == expected_size, "keying_material.size()={}, expected {}",
                keying_material.size(), expected_size);
  const ByteSpan key = keying_material.first(expected_size - salt_size);
  if (cipher == proto::ESP_CIPHER_CHACHA20_POLY1305) {
    std::construct_at(&key_.chacha, key);
    mode_ = Mode::chacha;
  } else {
    std::construct_at(&key_.gcm, key);
    mode_ = Mode::gcm;
  }
  payload_offset_ = Header::size + sizeof(std::uint64_t);
  max_padding_size_ = sizeof(std::uint32_t) - 1;
  icv_size_ = AesGcmKey::tag_size;
  salt_ = read_big_endian<std::uint32_t>(keying_material.last(salt_size).data());
}

void Transform::install_cbc_key(crypto::HashAlgorithm hash, ByteSpan keying_material) {
  const std::size_t hmac_key_size = crypto::get_digest_size(hash);
  IPSECGW_CHECK(keying_material.size() > hmac_key_size, "keying_material.size()={} is not above {}",
                keying_material.size(), hmac_key_size);
  std::construct_at(&key_.cbc, keying_material.first(keying_material.size() - hmac_key_size), hash,
                    keying_material.last(hmac_key_size));
  mode_ = Mode::cbc;
  payload_offset_ = Header::size + CbcHmacKey::block_size;
  max_padding_size_ = CbcHmacKey::block_size - 1;
  icv_size_ = static_cast<std::uint8_t>(crypto::get_icv_size(hash));
  salt_ = 0;
}

Transform Transform::create_inbound(const proto::ChildSaParameters& parameters) {
  return {parameters.cipher(), as_byte_span(parameters.inbound_key()), parameters.inbound_spi(),
          parameters.uses_esn()};
}

Transform Transform::create_outbound(const proto::ChildSaParameters& parameters) {
  return {parameters.cipher(), as_byte_span(parameters.outbound_key()), parameters.outbound_spi(),
          parameters.uses_esn()};
}

MutableByteSpan Transform::encrypt_packet(SequenceNumber sequence_number, std::uint64_t iv,
                                          ByteSpan inner_packet, MutableByteSpan output,
                                          JobBatch* batch) const {
  const std::size_t packet_size = get_packet_size(inner_packet.size());
  IPSECGW_CHECK(output.size() >= packet_size, "output.size()={} is below packet_size={}",
                output.size(), packet_size);
  IPSECGW_CHECK(uses_esn_ || sequence_number <= get_max_sequence_number(uses_esn_),
                "sequence_number={} wraps without ESN", sequence_number);
  const MutableByteSpan packet = output.first(packet_size);
  if (!inner_packet.empty() && inner_packet.data() != &packet[payload_offset_]) {
    std::memmove(&packet[payload_offset_], inner_packet.data(), inner_packet.size());
  }
  if (uses_cbc()) [[unlikely]] {
    write_header_and_trailer(sequence_number, inner_packet.size(), packet);
    encrypt_cbc(sequence_number, iv, packet, batch);
    return packet;
  }
  AeadJob job;
  prepare_encryption(sequence_number, iv, inner_packet.size(), packet, job);
  run_encryption(job);
  return packet;
}

void Transform::encrypt_cbc(SequenceNumber sequence_number, std::uint64_t iv,
                            MutableByteSpan packet, JobBatch* batch) const {
  CbcHmacKey::Block counter{};
  write_big_endian(counter.data(), iv);
  std::memcpy(&packet[Header::size], key_.cbc.make_iv(counter).data(), counter.size());
  const std::size_t icv_offset = packet.size() - icv_size_;
  if (uses_esn_) write_high_bits(&packet[icv_offset], sequence_number);  // The ICV replaces them.
  const CbcHmacKey::Job job{.key = &key_.cbc,
                            .plaintext = packet.first(icv_offset).subspan(payload_offset_),
                            .message = packet.first(icv_offset + (uses_esn_ ? high_bits_size : 0)),
                            .icv = &packet[icv_offset]};
  if (batch == nullptr) return CbcHmacKey::run_jobs({&job, 1});
  batch->push_back(job);
}

bool Transform::queue_icv(SequenceNumber sequence_number, ByteSpan packet, ExpectedIcv& icv,
                          JobBatch& batch) const {
  if (!has_valid_size(packet)) return false;
  batch.push_back(make_icv_job(sequence_number, packet, icv));
  return true;
}

CbcHmacKey::Job Transform::make_icv_job(SequenceNumber sequence_number, ByteSpan packet,
                                        ExpectedIcv& icv) const {
  icv.sequence_number = sequence_number;
  ByteSpan message = packet.first(packet.size() - icv_size_);
  if (uses_esn_) {
    icv.esn_message.assign(packet.data(), packet.data() + message.size() + high_bits_size);
    write_high_bits(&icv.esn_message[message.size()], sequence_number);
    message = icv.esn_message;
  }
  return {.key = &key_.cbc, .message = message, .icv = icv.bytes.data()};
}

bool Transform::decrypt_cbc(SequenceNumber sequence_number, ByteSpan packet, std::uint8_t* output,
                            const ExpectedIcv* icv) const {
  ExpectedIcv local_icv;
  // Packets ahead in the batch can move the replay window, and so change the inferred high bits.
  if (icv == nullptr || icv->sequence_number != sequence_number) {
    const CbcHmacKey::Job job = make_icv_job(sequence_number, packet, local_icv);
    CbcHmacKey::run_jobs({&job, 1});
    icv = &local_icv;
  }
  if (!crypto::are_equal_in_constant_time({icv->bytes.data(), icv_size_}, packet.last(icv_size_))) {
    return false;
  }
  const ByteSpan ciphertext = packet.first(packet.size() - icv_size_).subspan(payload_offset_);
  key_.cbc.decrypt_blocks(read_cbc_iv(packet), ciphertext, output);
  return true;
}

inline bool Transform::decrypt_aead(SequenceNumber sequence_number, ByteSpan packet,
                                    std::uint8_t* output) const {
  AeadJob job;
  prepare_decryption(sequence_number, packet, output, job);
  run_decryption(job);
  return job.is_authentic;
}

Expected<InnerPacket, DecryptError> Transform::decrypt_packet(SequenceNumber sequence_number,
                                                              ByteSpan packet,
                                                              MutableByteSpan output,
                                                              const ExpectedIcv* icv) const {
  if (!has_valid_size(packet)) return make_unexpected(DecryptError::truncated);
  const std::size_t plaintext_size = packet.size() - payload_offset_ - icv_size_;
  IPSECGW_CHECK(output.size() >= plaintext_size, "output.size()={} is below plaintext_size={}",
                output.size(), plaintext_size);

  const Header header = *parse_header(packet);
  const SequenceNumber transmitted_number =
      uses_esn_ ? static_cast<std::uint32_t>(sequence_number) : sequence_number;
  if (header.low_sequence_number != transmitted_number ||
      !(uses_cbc() ? decrypt_cbc(sequence_number, packet, output.data(), icv)
                   : decrypt_aead(sequence_number, packet, output.data()))) {
    return make_unexpected(DecryptError::authentication_failed);
  }
  return extract_inner_packet(output.first(plaintext_size));
}

Expected<InnerPacket, DecryptError> Transform::decrypt_in_place(SequenceNumber sequence_number,
                                                                MutableByteSpan packet) const {
  return decrypt_packet(sequence_number, packet,
                        packet.subspan(std::min(get_payload_offset(), packet.size())));
}

std::optional<std::uint64_t> Transform::recover_iv(ByteSpan packet) const {
  if (!uses_cbc()) return read_big_endian<std::uint64_t>(&packet[Header::size]);
  const CbcHmacKey::Block counter = key_.cbc.recover_counter(read_cbc_iv(packet));
  if (read_big_endian<std::uint64_t>(&counter[sizeof(std::uint64_t)]) != 0) return std::nullopt;
  return read_big_endian<std::uint64_t>(counter.data());
}

}  // namespace ipsecgw::esp
