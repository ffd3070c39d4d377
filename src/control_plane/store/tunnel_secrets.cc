#include "control_plane/store/tunnel_secrets.h"

namespace ipsecgw {

std::string get_secret_context(std::string_view label, const proto::TunnelRecord& tunnel) {
  return fmt::format("{}/{:016x}", label, tunnel.uid());
}

void encrypt_psk(const MasterKey& master_key, RandomSource& random, ByteSpan psk,
                 proto::TunnelRecord& tunnel) {
  tunnel.set_encrypted_psk(
      master_key.encrypt_secret(get_secret_context(psk_label, tunnel), psk, random));
}

Expected<SecretBytes> decrypt_psk(const MasterKey& master_key, const proto::TunnelRecord& tunnel) {
  return master_key.decrypt_secret(get_secret_context(psk_label, tunnel), tunnel.encrypted_psk());
}

void encrypt_ppk(const MasterKey& master_key, RandomSource& random, ByteSpan ppk,
                 proto::TunnelRecord& tunnel) {
  if (ppk.empty()) return tunnel.clear_encrypted_ppk();
  tunnel.set_encrypted_ppk(
      master_key.encrypt_secret(get_secret_context(ppk_label, tunnel), ppk, random));
}

Expected<SecretBytes> decrypt_ppk(const MasterKey& master_key, const proto::TunnelRecord& tunnel) {
  if (tunnel.encrypted_ppk().empty()) return SecretBytes();
  return master_key.decrypt_secret(get_secret_context(ppk_label, tunnel), tunnel.encrypted_ppk());
}

}  // namespace ipsecgw
