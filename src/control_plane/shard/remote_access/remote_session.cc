#include "control_plane/shard/remote_access/remote_session.h"

#include "control_plane/ike/encoding/configuration_payload.h"
#include "control_plane/ike/encoding/wire.h"
#include "control_plane/shard/ike_datagrams.h"
#include "control_plane/store/remote_users.h"
#include "proto/ike.pb.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

const proto::RemoteEndpointRecord& get_endpoint(const TunnelRecords& records) {
  const auto* endpoint = records.find_endpoint();
  return endpoint != nullptr ? endpoint->record : proto::RemoteEndpointRecord::default_instance();
}

}  // namespace

std::vector<IpPrefix> list_split_routes(const TunnelRecords& records) {
  return list_user_routes(get_endpoint(records), records.tunnel.record.remote_session().groups());
}

Expected<std::function<ike::Effects(ike::Session&, const ike::StepContext&)>> create_sign_in_step(
    const TunnelRecords& records, const proto::ShardMessage& message,
    ike::HalfOpenSa half_open_sa) {
  proto::ike::CompletedSignIn sign_in;
  const bool is_parsed = sign_in.ParseFromString(message.completed_sign_in());
  auto response =
      ike::parse_payloads({static_cast<ike::PayloadType>(sign_in.first_response_payload_type()),
                           ike::copy_to_bytes(as_byte_span(sign_in.response_payloads()))});
  if (!is_parsed || !response) {
    return make_error(ErrorCode::invalid_argument, "completed_sign_in is malformed");
  }
  ike::AuthVerdict verdict{std::move(*response)};
  if (sign_in.has_peer_certificates()) {
    verdict.peer_certificates =
        std::make_shared<proto::CertificatePath>(sign_in.peer_certificates());
  }
  const proto::RemoteEndpointRecord& endpoint = get_endpoint(records);
  ike::ClientConfiguration configuration{
      .dns_domains = {endpoint.dns_domains().begin(), endpoint.dns_domains().end()}};
  for (const std::string& server : endpoint.dns_servers()) {
    configuration.dns_servers.push_back(to_ip_address(server));
  }
  for (const proto::IpPrefix& lease : records.tunnel.record.remote_prefixes()) {
    configuration.addresses.push_back(to_ip_address(lease.address()));
  }
  return [half_open_sa = std::move(half_open_sa), first_request = sign_in.first_request(),
          last_request = to_ike_datagram(message.datagram()), verdict = std::move(verdict),
          configuration = std::move(configuration)](ike::Session& session,
                                                    const ike::StepContext& context) mutable {
    configuration.routes = context.policy.local_prefixes;
    verdict.response.configuration_body = ike::encode_configuration_reply(configuration);
    return session.accept_sign_in(context, half_open_sa, as_byte_span(first_request), last_request,
                                  verdict);
  };
}

}  // namespace ipsecgw
