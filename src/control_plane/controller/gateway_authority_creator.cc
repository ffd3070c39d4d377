#include "control_plane/controller/gateway_authority_creator.h"

#include "control_plane/store/certificate_secrets.h"

namespace ipsecgw {
namespace {

constexpr Duration retry_delay = 1s;

// The gateway's key is RSA, the one type with which every device verifies an AUTH payload.
GatewayAuthority generate_authority(std::uint32_t name_suffix, WallTime wall_time) {
  const CertificateProfile profile{
      .common_name = fmt::format("ipsecgw gateway authority {:08x}", name_suffix),
      .max_path_length = 0,
      .permitted_domain = "ipsecgw.internal",
      .lifetime = std::chrono::years(20)};
  return {certify_key(crypto::PrivateKey::generate(crypto::KeyType::p_256), profile,
                      /*issuer=*/nullptr, wall_time),
          crypto::PrivateKey::generate(crypto::KeyType::rsa)};
}

// A damaged authority is not replaced, because devices trust it and a backup has it.
bool has_authority(const ClusterState& state) {
  return state.gateway_authority.get_condition("").mod_revision != 0;
}

}  // namespace

GatewayAuthorityCreator::GatewayAuthorityCreator(ControllerContext& context) : context_(context) {
  if (has_authority(context.state)) return;
  const auto authority = std::make_shared<std::optional<GatewayAuthority>>();
  context.loop.post_background_task(
      [authority, name_suffix = context.random.generate_integer<std::uint32_t>(),
       wall_time = context.loop.get_wall_time()] {
        *authority = generate_authority(name_suffix, wall_time);
      },
      scope_.bind_callback([this, authority] {
        store_record(encrypt_gateway_authority(context_.master_key, context_.random, **authority));
      }));
}

void GatewayAuthorityCreator::store_record(const proto::GatewayAuthorityRecord& record) {
  if (has_authority(context_.state)) return;
  Transaction transaction;
  context_.state.gateway_authority.add_put(transaction, "", record);
  // A restore changes the cluster record first, and brings its own authority.
  transaction.conditions.push_back(context_.state.cluster.get_condition(""));
  const auto retry_write = scope_.bind_callback([this, record] { store_record(record); });
  context_.store.commit_transaction(
      std::move(transaction), scope_.bind_callback([this, retry_write](CommitOutcome /*outcome*/) {
        context_.loop.post_delayed_task(retry_delay, retry_write);
      }));
}

}  // namespace ipsecgw
