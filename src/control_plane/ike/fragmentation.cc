#include "control_plane/ike/fragmentation.h"

#include "control_plane/ike/encoding/wire.h"
#include "control_plane/ike/step.h"

namespace ipsecgw::ike {

std::size_t negotiate_max_message_size(const Payloads& peer_sa_init) {
  return peer_sa_init.find_notify(NotifyType::fragmentation_supported) != nullptr
             ? default_max_message_size
             : 0;
}

void adapt_max_message_size(ByteSpan message, std::size_t& max_message_size) {
  const auto position = find_fragment_position(message);
  if (!position || position->number != 1 || position->count == 1) return;
  max_message_size = std::min(max_message_size, std::max(message.size(), min_max_message_size));
}

std::vector<Bytes> EncryptedMessage::take_datagrams() {
  later_fragments.insert(later_fragments.begin(), std::move(first_datagram));
  return std::move(later_fragments);
}

EncryptedMessage encrypt_fragments(const IkeSaKeys& keys, const Header& header,
                                   const Payloads& payloads, std::size_t max_message_size,
                                   IvAllocator& iv_allocator, RandomSource& random) {
  const PayloadChain chain = encode_payloads(payloads, header.exchange_type);
  const std::size_t overhead = get_max_fragment_overhead(keys);
  if (max_message_size <= overhead || chain.bytes.size() + overhead <= max_message_size) {
    return {encrypt_message(keys, header, chain, iv_allocator.allocate_iv(), random)};
  }
  const std::size_t content_size = max_message_size - overhead;
  const auto count = static_cast<std::uint16_t>((chain.bytes.size() - 1) / content_size + 1);
  const auto encrypt_fragment = [&](std::uint16_t number, PayloadType first_type) {
    const ByteSpan remaining = ByteSpan(chain.bytes).subspan((number - 1) * content_size);
    const ByteSpan content = remaining.first(std::min(remaining.size(), content_size));
    return encrypt_message(keys, header, {first_type, copy_to_bytes(content)},
                           iv_allocator.allocate_iv(), random, FragmentPosition{number, count});
  };
  EncryptedMessage message{encrypt_fragment(1, chain.first_type)};
  for (std::uint16_t number = 2; number <= count; ++number) {
    message.later_fragments.push_back(encrypt_fragment(number, PayloadType::none));
  }
  return message;
}

Expected<std::optional<PayloadChain>> FragmentBuffer::add_datagram(ByteSpan datagram,
                                                                   PayloadChain content,
                                                                   TimePoint current_time) {
  discard_expired_fragments(current_time);
  const auto position = find_fragment_position(datagram);
  if (!position) return content;
  if (position->number == 0 || position->number > position->count ||
      position->count > max_fragment_count) {
    return make_error(ErrorCode::invalid_argument,
                      "the fragment is number {} of {}, expected one of at most {}",
                      position->number, position->count, max_fragment_count);
  }
  const std::pair key{parse_header(datagram).value().message_id, position->count};
  if (key < message_id_and_count_) return std::nullopt;
  if (key > message_id_and_count_) *this = {};
  message_id_and_count_ = key;
  expiry_time_ = std::min(expiry_time_, current_time + reassembly_timeout);
  if (fragments_.contains(position->number)) return std::nullopt;
  content_size_ += content.bytes.size();
  if (content_size_ > max_content_size) {
    *this = {};
    return make_error(ErrorCode::resource_exhausted, "the fragments have more than {} bytes",
                      max_content_size);
  }
  fragments_.emplace(position->number, std::move(content));
  if (fragments_.size() < position->count) return std::nullopt;

  WireWriter writer;
  for (const auto& [number, fragment] : fragments_) writer.write_bytes(fragment.bytes);
  PayloadChain whole{fragments_.at(1).first_type, writer.take_output()};
  *this = {};
  return whole;
}

void FragmentBuffer::discard_expired_fragments(TimePoint current_time) {
  if (expiry_time_ <= current_time) *this = {};
}

}  // namespace ipsecgw::ike
