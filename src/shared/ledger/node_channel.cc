#include "shared/ledger/node_channel.h"

#include <absl/container/node_hash_map.h>

#include "proto/membership.pb.h"
#include "shared/crypto/aes_gcm_key.h"
#include "shared/crypto/hash.h"
#include "shared/ledger/field_cursor.h"

namespace ipsecgw {
namespace {

constexpr std::uint8_t format_version = 1;
constexpr std::size_t header_size = NodeChannel::overhead_size - AesGcmKey::tag_size;
// A channel receives from a few others continuously, and from any other worker during a move.
constexpr std::size_t max_cached_key_count = 256;

using ChannelName = std::pair<IncarnationId, std::uint64_t>;

AesGcmKey derive_channel_key(ByteSpan ledger_key, const ChannelName& name) {
  std::array<std::uint8_t, 24> label{};
  WriteCursor cursor(label.data());
  cursor.write_id(name.first);
  cursor.write_integer(name.second);
  return AesGcmKey(crypto::compute_hmac(crypto::HashAlgorithm::sha256, ledger_key, {label}));
}

AesGcmKey::Nonce make_nonce(std::uint64_t counter) {
  AesGcmKey::Nonce nonce{};
  write_big_endian(nonce.data(), counter);
  return nonce;
}

bool verify_tag(const AesGcmKey& key, std::uint64_t counter, MutableByteSpan datagram) {
  const MutableByteSpan tag = datagram.last(AesGcmKey::tag_size);
  return key.decrypt_message(make_nonce(counter), datagram.first(datagram.size() - tag.size()), tag,
                             tag.data());
}

}  // namespace

struct NodeChannel::Keys {
  // Caches the sender's key only if the tag is valid, so forged datagrams evict nothing.
  bool authenticate_datagram(const ChannelName& sender, std::uint64_t counter,
                             MutableByteSpan datagram) {
    const auto cached = sender_keys.find(sender);
    if (cached != sender_keys.end() && verify_tag(cached->second, counter, datagram)) return true;
    for (const SecretBytes& ledger_key : ledger_keys) {
      const AesGcmKey key = derive_channel_key(ledger_key, sender);
      if (!verify_tag(key, counter, datagram)) continue;
      if (sender_keys.size() == max_cached_key_count) sender_keys.clear();
      sender_keys.insert_or_assign(sender, key);
      return true;
    }
    return false;
  }

  AesGcmKey local_key;
  std::vector<SecretBytes> ledger_keys;  // local_key derives from the first.
  Revision directive_revision = 0;
  absl::node_hash_map<ChannelName, AesGcmKey> sender_keys;
};

NodeChannel::NodeChannel(const IncarnationId& local_incarnation, ByteSpan ledger_key,
                         std::size_t max_datagram_size, RandomSource& random,
                         DatagramOutput& output)
    : local_incarnation_(local_incarnation),
      channel_id_(random.generate_integer<std::uint64_t>()),
      max_payload_size_(std::min(max_datagram_size, max_udp_payload_size) - overhead_size),
      keys_(new Keys{derive_channel_key(ledger_key, {local_incarnation_, channel_id_}),
                     {copy_to_secret(ledger_key)}}),
      queue_(output) {
  constexpr std::size_t min_datagram_size = 256;
  IPSECGW_CHECK(max_datagram_size >= min_datagram_size, "max_datagram_size={} is below {}",
                max_datagram_size, min_datagram_size);
}

NodeChannel::~NodeChannel() = default;

// The counter goes on, so a return to an earlier key repeats no nonce.
void NodeChannel::set_keys(const proto::NodeDirective& directive) {
  if (directive.revision() < keys_->directive_revision) return;
  std::vector<SecretBytes> ledger_keys{copy_to_secret(as_byte_span(directive.ledger_key()))};
  for (const std::string& key : directive.other_ledger_keys()) {
    ledger_keys.push_back(copy_to_secret(as_byte_span(key)));
  }
  if (ledger_keys != keys_->ledger_keys) {
    keys_->local_key = derive_channel_key(ledger_keys.front(), {local_incarnation_, channel_id_});
    keys_->ledger_keys = std::move(ledger_keys);
    keys_->sender_keys.clear();
  }
  keys_->directive_revision = directive.revision();
}

void NodeChannel::queue_message(NodeMessageKind kind, const NodeAddress& recipient,
                                ByteSpan payload) {
  IPSECGW_CHECK(payload.size() <= max_payload_size_, "payload size {} exceeds {}", payload.size(),
                max_payload_size_);
  const MutableByteSpan datagram =
      queue_.reserve_datagram(recipient.endpoint, overhead_size + payload.size());
  const std::uint64_t counter = next_counter_++;
  WriteCursor cursor(datagram.data());
  cursor.write_integer(format_version);
  cursor.write_integer(static_cast<std::uint8_t>(kind));
  cursor.write_id(recipient.incarnation);
  cursor.write_id(local_incarnation_);
  cursor.write_integer(channel_id_);
  cursor.write_integer(counter);
  cursor.write_bytes(payload);
  const std::size_t tag_offset = header_size + payload.size();
  keys_->local_key.encrypt_message(make_nonce(counter), datagram.first(tag_offset), {},
                                   &datagram[tag_offset]);
}

Expected<NodeMessage, DropReason> NodeChannel::open_datagram(const ReceivedDatagram& datagram) {
  ReadCursor cursor(datagram.payload.data());
  if (datagram.payload.size() < overhead_size ||
      cursor.read_integer<std::uint8_t>() != format_version) {
    return make_unexpected(DropReason::malformed_node_message);
  }
  const NodeMessageKind kind{cursor.read_integer<std::uint8_t>()};
  if (cursor.read_id<IncarnationId>() != local_incarnation_) {
    return make_unexpected(DropReason::wrong_incarnation);
  }
  const ChannelName sender{cursor.read_id<IncarnationId>(), cursor.read_integer<std::uint64_t>()};
  const auto counter = cursor.read_integer<std::uint64_t>();
  if (!keys_->authenticate_datagram(sender, counter, datagram.payload)) {
    return make_unexpected(DropReason::unauthenticated_node_message);
  }
  return NodeMessage{
      .kind = kind,
      .sender = {sender.first, datagram.source},
      .payload = datagram.payload.subspan(header_size, datagram.payload.size() - overhead_size)};
}

}  // namespace ipsecgw
