// Each input is decrypted as an ESP packet, and as the plaintext of an authentic one.
#include "data_plane/esp/transform.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {
namespace {

// With a key, salt, SPI, sequence number and IV of zero, the nonce and the header are zero too.
constexpr std::size_t key_size = 16;

esp::Transform make_transform() {
  constexpr proto::EspCipher cipher = proto::ESP_CIPHER_AES_128_GCM;
  return {cipher, Bytes(esp::get_keying_material_size(cipher)), /*spi=*/0, /*uses_esn=*/false};
}

Bytes encrypt_plaintext(ByteSpan plaintext) {
  const std::size_t offset = make_transform().get_payload_offset();
  Bytes packet(offset + plaintext.size() + AesGcmKey::tag_size);
  AesGcmKey(Bytes(key_size))
      .encrypt_message({}, Bytes(esp::Header::size), plaintext, &packet[offset]);
  return packet;
}

// Returns whether packet is authentic.
bool check_packet(Bytes packet) {
  const auto inner = make_transform().decrypt_in_place(0, packet);
  if (!inner) return esp::is_authentic(inner.error());
  IPSECGW_CHECK(parse_ip_packet(inner->bytes).value().total_size == inner->bytes.size() &&
                    inner->bytes.size() < packet.size(),
                "invalid inner packet of {} bytes", inner->bytes.size());
  return true;
}

}  // namespace

std::vector<Bytes> make_seeds() {
  std::vector<Bytes> seeds;
  const esp::Transform transform = make_transform();
  for (const char* text : {"10.1.0.1:53", "[2001:db8::1]:53"}) {
    const Endpoint endpoint = Endpoint::parse(text).value();
    Bytes inner_packet(51);
    write_udp_packet_headers(inner_packet, endpoint, endpoint);
    Bytes packet(transform.get_packet_size(inner_packet.size()));
    transform.encrypt_packet(0, 0, inner_packet, packet);
    Bytes plaintext(packet.size() - transform.get_payload_offset() - AesGcmKey::tag_size);
    IPSECGW_CHECK(transform.decrypt_packet(0, packet, plaintext), "invalid seed for {}", text);
    seeds.insert(seeds.end(), {packet, plaintext});
  }
  return seeds;
}

void run_input(ByteSpan input) {
  constexpr std::size_t trailer_size = 2;
  check_packet({input.begin(), input.end()});
  IPSECGW_CHECK(check_packet(encrypt_plaintext(input)) == (input.size() >= trailer_size),
                "wrong verdict for a plaintext of {} bytes", input.size());
}

}  // namespace ipsecgw::fuzz
