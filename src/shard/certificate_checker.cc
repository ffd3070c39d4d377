#include "shard/certificate_checker.h"

#include "shard/gateway_credentials.h"

namespace ipsecgw {

std::optional<CertificateVerdicts> CertificateChecker::poll_verdicts(
    const ike::HalfOpenSa& half_open_sa, const ike::AuthRequest& request,
    const std::set<std::string>& tenant_names, Task retry) {
  if (tenant_names.empty()) return CertificateVerdicts();
  const ike::IkeSpi spi = half_open_sa.get_local_spi();
  if (auto finished = finished_checks_.extract(spi)) return std::move(finished.mapped());
  if (running_spis_.contains(spi) || waiting_spis_.contains(spi)) return std::nullopt;
  if (running_spis_.size() < max_running_count) {
    start_check(half_open_sa, request, tenant_names, std::move(retry));
  } else if (waiting_retries_.size() < max_waiting_count) {
    waiting_spis_.insert(spi);
    waiting_retries_.emplace_back(spi, std::move(retry));
  }
  return std::nullopt;
}

void CertificateChecker::start_check(const ike::HalfOpenSa& half_open_sa,
                                     const ike::AuthRequest& request,
                                     const std::set<std::string>& tenant_names, Task retry) {
  std::map<std::string, std::shared_ptr<const ike::TrustPolicy>> trust_policies;
  for (const std::string& name : tenant_names) {
    trust_policies[name] = create_trust_policy(context_.state, name);
  }
  const ike::IkeSpi spi = half_open_sa.get_local_spi();
  const auto verdicts = std::make_shared<CertificateVerdicts>();
  running_spis_.insert(spi);
  context_.loop.post_background_task(
      [verdicts, trust_policies = std::move(trust_policies), half_open_sa,
       payloads = request.payloads, wall_time = context_.loop.get_wall_time()] {
        for (const auto& [name, trust] : trust_policies) {
          verdicts->emplace(name, ike::verify_certificate_auth(*trust, half_open_sa.get_keys(),
                                                               half_open_sa.get_transcript(),
                                                               payloads, wall_time));
        }
      },
      scope_.bind_callback([this, spi, verdicts, retry = std::move(retry)] {
        running_spis_.erase(spi);
        finished_checks_.emplace(spi, std::move(*verdicts));
        retry();
        finished_checks_.clear();
        retry_waiting_requests();
      }));
}

void CertificateChecker::retry_waiting_requests() {
  while (!waiting_retries_.empty() && running_spis_.size() < max_running_count) {
    const auto [spi, retry] = std::move(waiting_retries_.front());
    waiting_retries_.pop_front();
    waiting_spis_.erase(spi);
    retry();
  }
}

}  // namespace ipsecgw
