#include "control_plane/shard/remote_access/eap_relay.h"

#include "control_plane/store/remote_users.h"
#include "shared/common/printable_text.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/text.h"
#include "shared/crypto/hash.h"

namespace ipsecgw {
namespace {

tl::unexpected<ike::SignInFailure> make_reply_failure(std::string message) {
  return make_unexpected(ike::SignInFailure{"radius_invalid_reply", std::move(message)});
}

}  // namespace

EapRelay::EapRelay(proto::RemoteEndpointRecord endpoint, ByteSpan sign_in_seed,
                   std::string identity, const IpAddress& source_address)
    : endpoint_(std::move(endpoint)),
      seed_(copy_to_secret(sign_in_seed)),
      identity_(std::move(identity)),
      source_address_(source_address) {}

radius::Request EapRelay::make_request(ByteSpan eap_packet) const {
  using radius::AttributeType;
  // The limit of the server's EAP packets. With it, IKE needs no fragments.
  constexpr std::uint32_t eap_mtu = 1'100;
  const SecretBytes random_bytes =
      crypto::compute_hmac(crypto::HashAlgorithm::sha256, seed_,
                           {as_byte_span(fmt::format("radius_request/{}", round_index_))});
  radius::Request request = radius::Request::create(
      endpoint_, radius::Code::access_request, read_big_endian<std::uint64_t>(random_bytes.data()));
  request.server = server_;
  radius::Packet& packet = request.packet;
  std::ranges::copy(ByteSpan(random_bytes).last(packet.authenticator.size()),
                    packet.authenticator.begin());
  packet.add_text(AttributeType::user_name, identity_.substr(0, radius::max_value_size));
  packet.add_text(AttributeType::calling_station_id, source_address_.to_string());
  packet.add_integer(AttributeType::framed_mtu, eap_mtu);
  packet.add_bytes(AttributeType::state, state_);
  packet.add_bytes(AttributeType::eap_message, eap_packet);
  return request;
}

Expected<radius::AccessReply, ike::SignInFailure> EapRelay::read_reply(const radius::Reply& reply,
                                                                       ByteSpan secret) {
  const std::string server = "RADIUS server " + reply.server.to_string();
  auto access = radius::parse_packet(reply.bytes).and_then([&](const radius::Packet& response) {
    return radius::read_access_reply(response, make_request({}).packet.authenticator, secret);
  });
  if (!access) return make_reply_failure(fmt::format("{}: {}", server, access.error().message));
  if (access->code == radius::Code::access_reject) {
    return make_unexpected(ike::SignInFailure{
        "radius_rejected",
        fmt::format("{} rejected {}{}", server, quote_text(identity_),
                    access->message.empty() ? "" : ": " + quote_text(access->message))});
  }
  if (++round_index_ > max_round_count) {
    return make_reply_failure(fmt::format("{} needs over {} rounds", server, max_round_count));
  }
  server_ = reply.server;
  state_ = access->state;
  return std::move(*access);
}

// With a tunneled method, the EAP identity is not what the server has authenticated.
Expected<void, ike::SignInFailure> EapRelay::apply_acceptance(
    const radius::AccessReply& acceptance, proto::OpenSessionRequest& opening) const {
  const std::string& name = acceptance.user_name.empty() ? identity_ : acceptance.user_name;
  const std::string user = normalize_user_name(endpoint_, name);
  if (user.empty() || name.size() > radius::max_value_size ||
      escape_control_characters(name) != name) {
    return make_reply_failure(
        fmt::format("expected a User-Name of 1 to {} bytes of printable UTF-8, got {}",
                    radius::max_value_size, quote_text(name)));
  }
  opening.set_radius_session_limit(acceptance.session_limit);
  proto::RemoteSession& session = *opening.mutable_session();
  session.set_user(user);
  session.set_uses_radius(true);
  session.set_radius_user_name(name);
  session.set_source_address(to_proto(source_address_));
  session.mutable_groups()->Assign(acceptance.groups.begin(), acceptance.groups.end());
  session.mutable_radius_classes()->Assign(acceptance.classes.begin(), acceptance.classes.end());
  session.set_accounting_interval_seconds(acceptance.accounting_interval_seconds);
  session.set_session_timeout_seconds(acceptance.session_timeout_seconds);
  return {};
}

}  // namespace ipsecgw
