// Tunnel-mode ESP (RFC 4303) with AES-GCM (RFC 4106), ChaCha20-Poly1305 (RFC 7634), or AES-CBC
// (RFC 3602) and an HMAC.
//
//        | SPI | sequence number | IV | inner packet | padding | pad length | next header | ICV |
//   AEAD    4          4            8                    0-3         1             1         16
//   CBC     4          4           16                    0-15        1             1       12-32
//                                     |<------------------- encrypted ------------------->|
#pragma once

#include <vector>

#include "data_plane/esp/esp_header.h"
#include "proto/types.pb.h"
#include "shared/crypto/aes_gcm_key.h"
#include "shared/crypto/cbc_hmac_key.h"
#include "shared/crypto/chacha_poly_key.h"
#include "shared/packet/ip_packet.h"
#include "shared/packet/prefetch.h"

namespace ipsecgw::esp {

enum class DecryptError : std::uint8_t {
  truncated,
  authentication_failed,
  // The packet is authentic, so its sequence number counts as seen, but it has nothing to deliver.
  dummy_packet,
  invalid_padding,
  invalid_inner_packet,
};

[[nodiscard]] constexpr bool is_authentic(DecryptError error) {
  return error >= DecryptError::dummy_packet;
}

struct InnerPacket {
  MutableByteSpan bytes;
  IpPacketInfo info;
};

// IP protocol numbers.
inline constexpr std::uint8_t next_header_ipv4 = 4;
inline constexpr std::uint8_t next_header_ipv6 = 41;
inline constexpr std::uint8_t next_header_none = 59;
// The pad length and the next header.
inline constexpr std::size_t trailer_size = 2;

[[nodiscard]] inline std::uint8_t get_next_header(ByteSpan inner_packet) {
  if (inner_packet.empty()) return next_header_none;
  return inner_packet[0] >> 4 == 6 ? next_header_ipv6 : next_header_ipv4;
}

// plaintext is the authentic, decrypted part of a packet, with at least trailer_size bytes. Returns
// its inner packet, without padding or TFC padding.
[[nodiscard]] Expected<InnerPacket, DecryptError> extract_inner_packet(MutableByteSpan plaintext);

// A shortcut without a loop. If plaintext is marked as IPv4 and has up to 3 bytes of valid padding,
// returns what precedes the padding. Otherwise returns nothing.
[[nodiscard]] inline ByteSpan find_ipv4_payload(ByteSpan plaintext) {
  static constexpr std::array<std::uint64_t, 4> endings{0x0004, 0x01'0104, 0x0102'0204,
                                                        0x01'0203'0304};
  if (plaintext.size() < sizeof(std::uint64_t)) return {};
  const auto last_bytes = read_big_endian<std::uint64_t>(plaintext.last<8>().data());
  const std::size_t padding_size = (last_bytes >> 8U) % endings.size();
  const std::uint64_t mask = (std::uint64_t{0x1'0000} << 8 * padding_size) - 1;
  if ((last_bytes & mask) != endings[padding_size]) return {};
  return plaintext.first(plaintext.size() - trailer_size - padding_size);
}

class Transform;

// The AEAD operation on one packet. A Transform prepares it, and runs it later.
struct alignas(64) AeadJob {
  const Transform* transform;
  const std::uint8_t* input;
  std::uint8_t* output;
  std::uint32_t size;  // Of the plaintext.
  AesGcmKey::Nonce nonce;
  std::array<std::uint8_t, 12> associated_data;
  bool is_authentic;  // The result of a decryption.
};

// Work on CBC packets that is postponed, so that CbcHmacKey::run_jobs() does it in parallel.
using JobBatch = std::vector<CbcHmacKey::Job>;

// The ICV that a received CBC packet must have if it is number sequence_number.
struct ExpectedIcv {
  SequenceNumber sequence_number = 0;
  std::array<std::uint8_t, CbcHmacKey::max_icv_size> bytes{};
  Bytes esn_message;  // With ESN, the HMAC covers four bytes that the packet lacks.
};

// Returns the size of one direction's cipher key and its salt or HMAC key. For CBC this is with
// AES-256, and 8 or 16 bytes fewer select AES-192 or AES-128.
[[nodiscard]] std::size_t get_keying_material_size(proto::EspCipher cipher);

// One direction of a child SA, without its counters. It is 1 KiB, owns no heap memory and wipes its
// key when destroyed. Any number of threads may call the const methods at once.
class Transform {
 public:
  // Upper bound of get_packet_size(inner_size) - inner_size, for every cipher.
  static constexpr std::size_t max_overhead = 73;

  // See get_keying_material_size() for the size of keying_material.
  Transform(proto::EspCipher cipher, ByteSpan keying_material, Spi spi, bool uses_esn);
  Transform(const Transform& other);
  Transform& operator=(const Transform&) = delete;
  ~Transform();
  [[nodiscard]] static Transform create_inbound(const proto::ChildSaParameters& parameters);
  [[nodiscard]] static Transform create_outbound(const proto::ChildSaParameters& parameters);

  [[nodiscard]] Spi get_spi() const { return spi_; }
  [[nodiscard]] bool uses_esn() const { return uses_esn_; }
  [[nodiscard]] bool uses_cbc() const { return mode_ == Mode::cbc; }
  // Starts loading what a packet with at most MaxSize bytes of plaintext reads.
  template <std::size_t MaxSize = UINT16_MAX>
  void prefetch_key() const {
    constexpr std::size_t round_key_line_count = AesGcmKey::round_keys_size / cache_line_size + 1;
    constexpr std::size_t first_line =
        std::max(AesGcmKey::get_powers_offset(MaxSize) / cache_line_size, round_key_line_count);
    prefetch_lines<round_key_line_count>(this);
    prefetch_lines<sizeof(*this) / cache_line_size - first_line>(
        reinterpret_cast<const std::byte*>(this) + first_line * cache_line_size);
  }
  // Starts loading what every method reads except those that run the cipher.
  void prefetch_parameters() const { __builtin_prefetch(&mode_); }

  // Returns the offset of the inner packet in an ESP packet.
  [[nodiscard]] std::size_t get_payload_offset() const { return payload_offset_; }
  // Returns the size of the ESP packet that carries inner_size bytes.
  [[nodiscard]] std::size_t get_packet_size(std::size_t inner_size) const {
    return payload_offset_ + ((inner_size + trailer_size - 1) | max_padding_size_) + 1 + icv_size_;
  }
  // The inverse. max_packet_size is at least max_overhead.
  [[nodiscard]] std::size_t get_max_inner_size(std::size_t max_packet_size) const {
    return ((max_packet_size - payload_offset_ - icv_size_) & ~std::size_t{max_padding_size_}) -
           trailer_size;
  }

  // Writes the ESP packet at the start of output and returns it. output must have at least
  // get_packet_size(inner_packet.size()) bytes. inner_packet is an IPv4 or IPv6 packet, or empty
  // for a dummy packet. It may overlap output, and is not copied if it is at get_payload_offset().
  // The caller never passes one iv twice under one key. CBC sends an unpredictable function of it.
  // Given a batch, a CBC packet holds plaintext until the batch has run.
  MutableByteSpan encrypt_packet(SequenceNumber sequence_number, std::uint64_t iv,
                                 ByteSpan inner_packet, MutableByteSpan output,
                                 JobBatch* batch = nullptr) const;

  // Authenticates packet as number sequence_number of this SA, and returns the inner packet,
  // without padding or TFC padding, at the start of output.
  // output is disjoint from packet and has room for the encrypted part, for
  // which packet.size() bytes always suffice. Its content is unspecified after an error.
  // icv, if given, is the finished result of queue_icv() for the same packet.
  [[nodiscard]] Expected<InnerPacket, DecryptError> decrypt_packet(
      SequenceNumber sequence_number, ByteSpan packet, MutableByteSpan output,
      const ExpectedIcv* icv = nullptr) const;

  [[nodiscard]] bool has_valid_size(ByteSpan packet) const {
    const std::size_t overhead = get_payload_offset() + icv_size_;
    return packet.size() >= overhead + trailer_size &&
           (!uses_cbc() || (packet.size() - overhead) % CbcHmacKey::block_size == 0);
  }

  // These four require !uses_cbc(), and divide encrypt_packet() and decrypt_packet() into steps.
  // packet has get_packet_size(inner_size) bytes, and its inner packet at get_payload_offset().
  void prepare_encryption(SequenceNumber sequence_number, std::uint64_t iv, std::size_t inner_size,
                          MutableByteSpan packet, AeadJob& job) const {
    write_header_and_trailer(sequence_number, inner_size, packet);
    write_big_endian(&packet[Header::size], iv);
    prepare_job(sequence_number, iv, packet, &packet[payload_offset_], job);
  }
  // Requires has_valid_size(packet), and that its header has this SPI and the low bits of
  // sequence_number. output is as for decrypt_packet(), or the payload of packet.
  void prepare_decryption(SequenceNumber sequence_number, ByteSpan packet, std::uint8_t* output,
                          AeadJob& job) const {
    prepare_job(sequence_number, read_big_endian<std::uint64_t>(&packet[Header::size]), packet,
                output, job);
  }
  void run_encryption(const AeadJob& job) const {
    if (mode_ == Mode::gcm) [[likely]] {
      key_.gcm.encrypt_message(job.nonce, get_associated_data(job), {job.input, job.size},
                               job.output);
    } else {
      key_.chacha.encrypt_message(job.nonce, get_associated_data(job), {job.input, job.size},
                                  job.output);
    }
  }
  void run_decryption(AeadJob& job) const {
    const ByteSpan message(job.input, job.size + AesGcmKey::tag_size);
    const ByteSpan data = get_associated_data(job);
    job.is_authentic = mode_ == Mode::gcm
                           ? key_.gcm.decrypt_message(job.nonce, data, message, job.output)
                           : key_.chacha.decrypt_message(job.nonce, data, message, job.output);
  }

  // Requires uses_cbc(). Returns false if packet has an impossible size. Otherwise adds the job
  // that computes icv to batch. This object, packet and icv must stay valid until it has run.
  [[nodiscard]] bool queue_icv(SequenceNumber sequence_number, ByteSpan packet, ExpectedIcv& icv,
                               JobBatch& batch) const;

  // As decrypt_packet(), with the result at get_payload_offset() in packet.
  [[nodiscard]] Expected<InnerPacket, DecryptError> decrypt_in_place(SequenceNumber sequence_number,
                                                                     MutableByteSpan packet) const;

  // Returns the iv that encrypt_packet() was given for an authentic packet. For CBC it returns
  // nullopt if the packet's IV was made in another way.
  [[nodiscard]] std::optional<std::uint64_t> recover_iv(ByteSpan packet) const;

 private:
  enum class Mode : std::uint8_t { gcm, chacha, cbc };

  // Unlike a std::variant, it lets the other members share the key's last cache line.
  union Key {
    Key() {}   // NOLINT(modernize-use-equals-default): a defaulted one would be deleted.
    ~Key() {}  // NOLINT(modernize-use-equals-default)

    [[no_unique_address]] AesGcmKey gcm;
    ChaChaPolyKey chacha;
    CbcHmacKey cbc;
  };

  void install_aead_key(proto::EspCipher cipher, ByteSpan keying_material);
  void install_cbc_key(crypto::HashAlgorithm hash, ByteSpan keying_material);
  void write_header_and_trailer(SequenceNumber sequence_number, std::size_t inner_size,
                                MutableByteSpan packet) const {
    write_big_endian(packet.data(), spi_);
    write_big_endian(packet.data() + sizeof(spi_), static_cast<std::uint32_t>(sequence_number));
    std::uint8_t* padding = &packet[payload_offset_ + inner_size];
    std::uint8_t* trailer = &packet[packet.size() - icv_size_ - trailer_size];
    const std::uint8_t next_header = get_next_header(packet.subspan(payload_offset_, inner_size));
    // What exceeds the padding is overwritten, and its size then needs no branch.
    write_big_endian<std::uint32_t>(padding, 0x0102'0304);
    for (std::uint8_t index = 4; index < trailer - padding; ++index) padding[index] = index + 1;
    trailer[0] = static_cast<std::uint8_t>(trailer - padding);
    trailer[1] = next_header;
  }
  void prepare_job(SequenceNumber sequence_number, std::uint64_t iv, ByteSpan packet,
                   std::uint8_t* output, AeadJob& job) const {
    job.transform = this;
    job.input = &packet[payload_offset_];
    job.output = output;
    job.size = static_cast<std::uint32_t>(packet.size() - payload_offset_ - AesGcmKey::tag_size);
    // RFC 4106, sections 4 and 5. Without ESN, the last 4 bytes of associated_data are unused.
    write_big_endian(job.nonce.data(), salt_);
    write_big_endian(&job.nonce[sizeof(salt_)], iv);
    std::copy_n(packet.data(), sizeof(Spi), job.associated_data.data());
    write_big_endian(&job.associated_data[sizeof(Spi)],
                     uses_esn_ ? sequence_number : sequence_number << 32U);
  }
  [[nodiscard]] ByteSpan get_associated_data(const AeadJob& job) const {
    return {job.associated_data.data(), uses_esn_ ? 12U : 8U};
  }
  void encrypt_cbc(SequenceNumber sequence_number, std::uint64_t iv, MutableByteSpan packet,
                   JobBatch* batch) const;
  [[nodiscard]] CbcHmacKey::Job make_icv_job(SequenceNumber sequence_number, ByteSpan packet,
                                             ExpectedIcv& icv) const;
  // Each returns whether packet is authentic.
  [[nodiscard]] bool decrypt_aead(SequenceNumber sequence_number, ByteSpan packet,
                                  std::uint8_t* output) const;
  [[nodiscard]] bool decrypt_cbc(SequenceNumber sequence_number, ByteSpan packet,
                                 std::uint8_t* output, const ExpectedIcv* icv) const;

  [[no_unique_address]] Key key_;
  Mode mode_;
  bool uses_esn_;
  std::uint8_t payload_offset_;
  std::uint8_t max_padding_size_;  // One less than a power of two.
  std::uint8_t icv_size_;
  Spi spi_;
  std::uint32_t salt_;
};

}  // namespace ipsecgw::esp
