#include "data_plane/esp/transform.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include "shared/common/testing/hex.h"
#include "shared/crypto/cipher.h"

namespace ipsecgw::esp {
namespace {

using testing::ElementsAreArray;

Bytes make_ip_packet(bool is_ipv6, const Bytes& payload) {
  const IpAddress address = IpAddress::parse(is_ipv6 ? "2001:db8::1" : "10.0.0.1").value();
  Bytes packet(get_ip_header_size(address.get_family()) + payload.size());
  std::copy_backward(payload.begin(), payload.end(), packet.end());
  write_ip_header(packet, {.source = address, .destination = address, .protocol = 253});
  return packet;
}

Bytes encrypt_to_bytes(const Transform& transform, SequenceNumber number, std::uint64_t iv,
                       ByteSpan inner_packet) {
  Bytes packet(transform.get_packet_size(inner_packet.size()));
  transform.encrypt_packet(number, iv, inner_packet, packet);
  return packet;
}

TEST(TransformTest, MatchesPublishedVectors) {
  struct Vector {
    proto::EspCipher cipher;
    std::string keying_material;
    Spi spi;
    SequenceNumber sequence_number;
    std::uint64_t iv;
    std::string inner_packet;
    std::string ciphertext_and_icv;
  };
  // draft-mcgrew-gcm-test-01, section 4: the third case, and the sixth, which uses ESN.
  const std::vector<Vector> vectors = {
      {proto::ESP_CIPHER_AES_256_GCM,
       "abbccddef00112233445566778899aababbccddef00112233445566778899aab11223344", 0x4a2cbfe3, 2,
       0x0102030405060708,
       "4500003069a6400080062690c0a801029389155e0a9e008b2dc57ee0000000007002400020bf0000"
       "020405b401010402",
       "ff425c9b724599df7a3bcd510194e00d6a78107f1b0b1cbf06efae9d65a5d763748a637985771d34"
       "7f0545659f14e99def842d8eb335f4eecfdbf831824b4c4915956c96"},
      {proto::ESP_CIPHER_AES_128_GCM, "3de09874b388e6491988d0c3607eae1f57690e43", 0x42f67e3f,
       0x1010101010101010, 0x4e280000a2fca1a3, "4500001c42a200008001441f406793b6e00000020a00f5ff",
       "fba2ca845e5df9f0f22c3e6e86dd831e1fc65792cd1af9130e1379ed369f071f35e034be95f112e4e7d05d35"},
  };
  for (const Vector& vector : vectors) {
    const Transform transform(vector.cipher, decode_hex(vector.keying_material), vector.spi,
                              /*uses_esn=*/vector.sequence_number >> 32 != 0);
    const Bytes expected_packet = decode_hex(fmt::format("{:08x}{:08x}{:016x}{}", vector.spi,
                                                         vector.sequence_number & 0xffffffff,
                                                         vector.iv, vector.ciphertext_and_icv));
    const Bytes inner_packet = decode_hex(vector.inner_packet);

    // The draft's packets have next header 1, where tunnel mode has 4. So they are authentic but
    // not deliverable, and equal ours only before that byte and the ICV.
    Bytes output(expected_packet.size());
    EXPECT_EQ(transform.decrypt_packet(vector.sequence_number, expected_packet, output),
              make_unexpected(DecryptError::invalid_inner_packet));
    EXPECT_THAT(inner_packet, ElementsAreArray(output.data(), inner_packet.size()));
    Bytes packet = encrypt_to_bytes(transform, vector.sequence_number, vector.iv, inner_packet);
    ASSERT_EQ(packet.size(), expected_packet.size());
    packet.resize(packet.size() - 1 - AesGcmKey::tag_size);
    EXPECT_THAT(packet, ElementsAreArray(expected_packet.data(), packet.size()));
  }
}

// The data that ends the ICMP packets of RFC 3602 and RFC 7634.
const std::string ping_data =
    "08090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f"
    "202122232425262728292a2b2c2d2e2f3031323334353637";

TEST(TransformTest, ChaChaMatchesRfc7634) {
  const Transform transform(
      proto::ESP_CIPHER_CHACHA20_POLY1305,
      decode_hex("808182838485868788898a8b8c8d8e8f909192939495969798999a9b9c9d9e9fa0a1a2a3"),
      0x01020304, /*uses_esn=*/false);
  const Bytes inner_packet = decode_hex(
      "45000054a6f200004001e778c6336405c000020508005b7a3a080000553bec1000073627" + ping_data);
  Bytes packet = decode_hex(
      "0102030400000005101112131415161724039428b97f417e3c13753a4f05087b67c352e6a7fab1b9"
      "82d466ef407ae5c614ee8099d52844eb61aa95dfab4c02f72aa71e7c4c4f64c9befe2facc638e8f3"
      "cbec163fac469b502773f6fb94e664da9165b82829f641e076aaa8266b7fb0f7b11b369907e1ad43");
  EXPECT_EQ(encrypt_to_bytes(transform, 5, 0x1011121314151617, inner_packet), packet);
  EXPECT_THAT(inner_packet, ElementsAreArray(transform.decrypt_in_place(5, packet).value().bytes));
}

// Section 4, case 7. It has no ICV, so OpenSSL supplies one.
TEST(TransformTest, CbcDecryptsRfc3602) {
  const Transform transform(proto::ESP_CIPHER_AES_CBC_SHA256,
                            decode_hex("0123456789abcdef0123456789abcdef" + std::string(64, '7')),
                            0x8765, /*uses_esn=*/false);
  const Bytes inner_packet = decode_hex(
      "45000054090400004001f988c0a87b03c0a87bc808009f76a90a0100b49c083d02a20400" + ping_data);
  Bytes packet = decode_hex(
      "0000876500000002f4e765244f6407adf13dc1380f673f37773b5241a4c449225e4f3ce5ed611b0c"
      "237ca96cf74a93013c1b0ea1a0cf70f8e4ecaec78ac53aad7a0f022b859243c647752e94a859352b"
      "8a4d4d2decd136e5c177f132ad3fbfb2201ac9904c74ee0a109e0ca1e4dfe9d5a100b842f1c22f0d");
  const auto icv = crypto::compute_hmac(crypto::HashAlgorithm::sha256, Bytes(32, 0x77), {packet});
  packet.insert(packet.end(), icv.begin(), icv.begin() + 16);
  EXPECT_EQ(transform.recover_iv(packet), std::nullopt);
  EXPECT_THAT(inner_packet, ElementsAreArray(transform.decrypt_in_place(2, packet).value().bytes));
}

TEST(TransformTest, CbcWithEsnAgreesWithOpenSsl) {
  using enum crypto::HashAlgorithm;
  for (const auto& [cipher, hash, icv_size] :
       {std::tuple{proto::ESP_CIPHER_AES_CBC_SHA1, sha1, 12U},
        std::tuple{proto::ESP_CIPHER_AES_CBC_SHA256, sha256, 16U},
        std::tuple{proto::ESP_CIPHER_AES_CBC_SHA384, sha384, 24U},
        std::tuple{proto::ESP_CIPHER_AES_CBC_SHA512, sha512, 32U}}) {
    for (const std::size_t key_size : {16, 24, 32}) {
      Bytes keys(key_size, 1);
      keys.resize(key_size + crypto::get_digest_size(hash), 2);
      const Transform transform(cipher, keys, 0x1234, /*uses_esn=*/true);
      const Bytes inner_packet = make_ip_packet(/*is_ipv6=*/false, Bytes(100, 3));
      Bytes packet = encrypt_to_bytes(transform, 0x7'0000'0009, /*iv=*/42, inner_packet);
      EXPECT_EQ(transform.recover_iv(packet), 42);

      const MutableByteSpan message(packet.data(), packet.size() - icv_size);
      const SecretBytes hmac = crypto::compute_hmac(hash, ByteSpan(keys).subspan(key_size),
                                                    {message, Bytes{0, 0, 0, 7}});
      EXPECT_TRUE(
          std::ranges::equal(ByteSpan(packet).last(icv_size), ByteSpan(hmac).first(icv_size)));
      const MutableByteSpan text = message.subspan(transform.get_payload_offset());
      crypto::decrypt_aes_cbc(ByteSpan(keys).first(key_size), message.subspan<Header::size, 16>(),
                              text);
      EXPECT_THAT(inner_packet, ElementsAreArray(text.first(inner_packet.size())));
    }
  }
}

TEST(TransformTest, DecryptsOnlyUnalteredPacketWithItsOwnSequenceNumber) {
  EXPECT_TRUE(rc::check([](bool uses_esn, bool is_ipv6, std::uint64_t iv) {
    const auto cipher = static_cast<proto::EspCipher>(
        *rc::gen::resize(100, rc::gen::inRange(1, proto::EspCipher_ARRAYSIZE)));
    const auto generate_bytes = [](std::size_t size) {
      return *rc::gen::container<Bytes>(size, rc::gen::arbitrary<std::uint8_t>());
    };
    const Transform transform(cipher, generate_bytes(get_keying_material_size(cipher)), 0x1234,
                              uses_esn);
    const SequenceNumber number =
        *rc::gen::arbitrary<std::uint64_t>() & get_max_sequence_number(uses_esn);
    const Bytes inner = make_ip_packet(is_ipv6, generate_bytes(*rc::gen::inRange(0, 1500)));
    Bytes packet = encrypt_to_bytes(transform, number, iv, inner);
    RC_ASSERT(packet.size() % 4 == 0U);
    RC_ASSERT(packet.size() <= inner.size() + Transform::max_overhead);

    Bytes output(packet.size());
    const ByteSpan decrypted = transform.decrypt_packet(number, packet, output).value().bytes;
    RC_ASSERT(Bytes(decrypted.begin(), decrypted.end()) == inner);

    const auto is_refused = [&](SequenceNumber claimed_number, ByteSpan input) {
      const auto result = transform.decrypt_packet(claimed_number, input, output);
      return !result && !is_authentic(result.error());
    };
    const std::size_t bit_index = *rc::gen::inRange<std::size_t>(0, packet.size() * 8);
    RC_ASSERT(is_refused(number + (SequenceNumber{1} << 32), packet));
    RC_ASSERT(is_refused(number, ByteSpan(packet).first(bit_index / 8)));
    for (std::uint8_t& byte : packet) {
      const std::uint8_t original = std::exchange(byte, byte ^ (1U << (bit_index % 8)));
      RC_ASSERT(is_refused(number, packet));
      byte = original;
    }
  }));
}

class ZeroKeyTransformTest : public testing::Test {
 protected:
  // Decrypts an authentic packet whose plaintext is inner_packet_ followed by suffix.
  Expected<std::size_t, DecryptError> get_inner_size(const Bytes& suffix) {
    Bytes plaintext = inner_packet_;
    plaintext.insert(plaintext.end(), suffix.begin(), suffix.end());
    Bytes packet(transform_.get_payload_offset() + plaintext.size() + AesGcmKey::tag_size);
    packet[Header::size - 1] = 1;
    AesGcmKey(Bytes(16)).encrypt_message({}, ByteSpan(packet).first(Header::size), plaintext,
                                         &packet[transform_.get_payload_offset()]);
    ASSIGN_OR_RETURN(const InnerPacket inner, transform_.decrypt_in_place(1, packet));
    return inner.bytes.size();
  }

  const Transform transform_{proto::ESP_CIPHER_AES_128_GCM, Bytes(20), 0, /*uses_esn=*/false};
  Bytes inner_packet_ = make_ip_packet(/*is_ipv6=*/false, {1, 2, 3, 4});
};

TEST_F(ZeroKeyTransformTest, WorksInPlace) {
  const Bytes expected_packet = encrypt_to_bytes(transform_, 1, 7, inner_packet_);
  for (const std::size_t offset : {std::size_t{0}, transform_.get_payload_offset()}) {
    Bytes buffer(100);
    std::copy(inner_packet_.begin(), inner_packet_.end(), &buffer[offset]);
    const MutableByteSpan packet =
        transform_.encrypt_packet(1, 7, {&buffer[offset], inner_packet_.size()}, buffer);
    EXPECT_THAT(expected_packet, ElementsAreArray(packet));
    EXPECT_THAT(inner_packet_,
                ElementsAreArray(transform_.decrypt_in_place(1, packet).value().bytes));
  }
}

TEST_F(ZeroKeyTransformTest, RemovesLongPaddingAndTfcPadding) {
  EXPECT_EQ(get_inner_size({1, 2, 3, 4, 5, 6, 6, 4}), inner_packet_.size());
  EXPECT_EQ(get_inner_size({9, 9, 9, 9, 1, 2, 2, 4}), inner_packet_.size());
}

TEST_F(ZeroKeyTransformTest, ReportsAuthenticPacketsWithoutInnerPacket) {
  EXPECT_EQ(get_inner_size({0, 0, 255, 59}), make_unexpected(DecryptError::dummy_packet));
  EXPECT_EQ(get_inner_size({1, 3, 2, 4}), make_unexpected(DecryptError::invalid_padding));
  EXPECT_EQ(get_inner_size({1, 2, 27, 4}), make_unexpected(DecryptError::invalid_padding));
  EXPECT_EQ(get_inner_size({1, 2, 2, 41}), make_unexpected(DecryptError::invalid_inner_packet));
  inner_packet_.pop_back();
  EXPECT_EQ(get_inner_size({1, 2, 3, 3, 4}), make_unexpected(DecryptError::invalid_inner_packet));

  Bytes dummy_packet = encrypt_to_bytes(transform_, 1, 1, {});
  EXPECT_EQ(transform_.decrypt_in_place(1, dummy_packet),
            make_unexpected(DecryptError::dummy_packet));
}

TEST_F(ZeroKeyTransformTest, AbortsBeforeSequenceNumberWraps) {
  EXPECT_DEATH(encrypt_to_bytes(transform_, SequenceNumber{1} << 32, 1, inner_packet_), "wraps");
}

TEST(IvTest, HoldsEpochOffsetAboveSequenceNumberAndNeverOverflows) {
  EXPECT_EQ(make_iv(0xabcdef, 0x0123456789), 0xabcdef0123456789);
  EXPECT_DEATH(std::ignore = make_iv(max_iv_prefix + 1, 1), "overflows");
  EXPECT_DEATH(std::ignore = make_iv(0, get_max_sequence_number(true) + 1), "overflows");
}

}  // namespace
}  // namespace ipsecgw::esp
