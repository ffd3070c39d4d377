#include "control_plane/shard/testing/remote_access_cluster.h"

#include "control_plane/ike/testing/test_authority.h"
#include "control_plane/store/certificate_secrets.h"
#include "control_plane/store/remote_users.h"
#include "shared/crypto/mschapv2.h"

namespace ipsecgw {

RemoteAccessCluster::RemoteAccessCluster() {
  put_record(state.gateway_authority, std::string(),
             encrypt_gateway_authority(observer.master_key, observer.random,
                                       {ike::TestAuthority(loop.get_wall_time()).root,
                                        ike::get_test_key(crypto::KeyType::rsa)}));
}

void RemoteAccessCluster::put_endpoint(const std::string& tenant, Vni endpoint_vni) {
  proto::RemoteEndpointRecord endpoint;
  endpoint.set_tenant(tenant);
  endpoint.set_name("prod");
  endpoint.set_uid(endpoint_vni);
  endpoint.set_vni(endpoint_vni);
  endpoint.set_gateway_id(tenant + ".ipsecgw.internal");
  endpoint.mutable_tunnel_template()->mutable_committed_rate()->set_bits_per_second(1'000'000);
  endpoint.mutable_tunnel_template()->mutable_committed_rate()->set_packets_per_second(100);
  put_record(state.endpoints, endpoint_vni, endpoint);
}

void RemoteAccessCluster::put_user(const std::string& tenant, const std::string& name,
                                   std::uint64_t uid) {
  proto::UserRecord user;
  user.set_tenant(tenant);
  user.set_name(name);
  user.set_uid(uid);
  user.add_networks("prod");
  user.set_max_sessions(4);
  user.set_encrypted_password_hash(observer.master_key.encrypt_secret(
      get_password_context(user), crypto::compute_nt_password_hash("correct").value(),
      observer.random));
  put_record(state.users, {tenant, name}, user);
}

std::vector<std::string> RemoteAccessCluster::list_events(Vni endpoint_vni) const {
  std::vector<std::string> lines;
  if (const auto* record = state.endpoint_events.find_record(endpoint_vni)) {
    for (const auto& event : record->events())
      lines.push_back(event.kind() + ": " + event.message());
  }
  return lines;
}

}  // namespace ipsecgw
