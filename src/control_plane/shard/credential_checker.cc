#include "control_plane/shard/credential_checker.h"

#include "control_plane/ike/ppk.h"
#include "control_plane/ike/signature_auth.h"
#include "control_plane/shard/gateway_credentials.h"
#include "control_plane/store/tunnel_secrets.h"

namespace ipsecgw {
namespace {

// It owns its data.
class CredentialCheck {
 public:
  CredentialCheck(const ControllerContext& context, const ike::AuthRequest& request,
                  const CandidateTunnels& candidates)
      : master_key_(context.master_key), wall_time_(context.loop.get_wall_time()) {
    const bool has_signature = ike::has_signature(request.payloads);
    for (const proto::TunnelRecord* tunnel : candidates) {
      if (tunnel->uses_certificates() != has_signature) continue;
      proto::TunnelRecord& credentials = tunnels_.emplace_back();
      credentials.set_uid(tunnel->uid());
      credentials.set_encrypted_ppk(tunnel->encrypted_ppk());
      if (!has_signature) {
        credentials.set_encrypted_psk(tunnel->encrypted_psk());
        continue;
      }
      credentials.set_tenant(tunnel->tenant());
      auto& trust = trust_policies_[tunnel->tenant()];
      if (!trust) trust = create_trust_policy(context.state, tunnel->tenant());
    }
  }

  [[nodiscard]] CredentialVerdicts verify_request(const ike::HalfOpenSa& half_open_sa,
                                                  const ike::AuthRequest& request) const {
    CredentialVerdicts verdicts;
    // A tenant's tunnels with one PPK, or with none, share a verdict.
    std::map<std::pair<std::string, SecretBytes>, std::uint64_t> verified_uids;
    for (const proto::TunnelRecord& tunnel : tunnels_) {
      const Expected<SecretBytes> ppk = decrypt_ppk(master_key_, tunnel);
      if (!ppk) {
        verdicts.decryption_error = ppk.error().message;
      } else if (!trust_policies_.empty()) {
        const auto [entry, is_new] =
            verified_uids.try_emplace({tunnel.tenant(), *ppk}, tunnel.uid());
        verdicts.certificates.emplace(
            tunnel.uid(), is_new ? verify_certificate(tunnel, *ppk, half_open_sa, request.payloads)
                                 : verdicts.certificates.at(entry->second));
      } else if (const Expected<SecretBytes> psk = decrypt_psk(master_key_, tunnel); !psk) {
        verdicts.decryption_error = psk.error().message;
      } else if (half_open_sa.verify_psk(request, *psk, *ppk)) {
        verdicts.psk_tunnel_uids.insert(tunnel.uid());
      }
    }
    return verdicts;
  }

 private:
  [[nodiscard]] ike::CertificateVerdict verify_certificate(const proto::TunnelRecord& tunnel,
                                                           ByteSpan ppk,
                                                           const ike::HalfOpenSa& half_open_sa,
                                                           ike::Payloads payloads) const {
    ike::IkeSaKeys keys = half_open_sa.get_keys();
    RETURN_IF_ERROR(ike::apply_responder_ppk(ppk, keys, payloads));
    return ike::verify_certificate_auth(*trust_policies_.at(tunnel.tenant()), keys,
                                        half_open_sa.get_transcript(), payloads, wall_time_);
  }

  MasterKey master_key_;
  WallTime wall_time_;
  // Empty unless the request has a signature.
  std::map<std::string, std::shared_ptr<const ike::TrustPolicy>> trust_policies_;
  std::vector<proto::TunnelRecord> tunnels_;  // Only the fields that name or hold a credential.
};

}  // namespace

bool CredentialVerdicts::has_valid_credential() const {
  return !psk_tunnel_uids.empty() || std::ranges::any_of(certificates, [](const auto& entry) {
    return entry.second.has_value();
  });
}

std::optional<CredentialVerdicts> CredentialChecker::poll_verdicts(
    const ike::HalfOpenSa& half_open_sa, const ike::AuthRequest& request,
    const CandidateTunnels& candidates, Task retry) {
  if (candidates.size() <= (ike::has_signature(request.payloads) ? 0 : max_inline_key_count)) {
    return CredentialCheck(context_, request, candidates).verify_request(half_open_sa, request);
  }
  const ike::IkeSpi spi = half_open_sa.get_local_spi();
  if (auto finished = finished_checks_.extract(spi)) return std::move(finished.mapped());
  if (running_spis_.contains(spi) || waiting_spis_.contains(spi)) return std::nullopt;
  if (running_spis_.size() < max_running_count) {
    start_check(half_open_sa, request, candidates, std::move(retry));
  } else if (waiting_retries_.size() < max_waiting_count) {
    waiting_spis_.insert(spi);
    waiting_retries_.emplace_back(spi, std::move(retry));
  }
  return std::nullopt;
}

void CredentialChecker::start_check(const ike::HalfOpenSa& half_open_sa,
                                    const ike::AuthRequest& request,
                                    const CandidateTunnels& candidates, Task retry) {
  const ike::IkeSpi spi = half_open_sa.get_local_spi();
  const auto verdicts = std::make_shared<CredentialVerdicts>();
  running_spis_.insert(spi);
  context_.loop.post_background_task(
      [verdicts, check = CredentialCheck(context_, request, candidates), half_open_sa, request] {
        *verdicts = check.verify_request(half_open_sa, request);
      },
      scope_.bind_callback([this, spi, verdicts, retry = std::move(retry)] {
        running_spis_.erase(spi);
        finished_checks_.emplace(spi, std::move(*verdicts));
        retry();
        finished_checks_.clear();
        retry_waiting_requests();
      }));
}

void CredentialChecker::retry_waiting_requests() {
  while (!waiting_retries_.empty() && running_spis_.size() < max_running_count) {
    const auto [spi, retry] = std::move(waiting_retries_.front());
    waiting_retries_.pop_front();
    waiting_spis_.erase(spi);
    retry();
  }
}

}  // namespace ipsecgw
