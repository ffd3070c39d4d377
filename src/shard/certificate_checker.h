// Verifies the certificates of IKE_AUTH requests on the thread pool, before their tunnel is known.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "ike/authentication.h"
#include "ike/half_open_sa.h"
#include "store/controller_context.h"

namespace ipsecgw {

// By the name of the tenant under whose authorities and revocation lists the request was verified.
using CertificateVerdicts = std::map<std::string, ike::CertificateVerdict>;

class CertificateChecker {
 public:
  // An established tunnel's key exchange waits on the pool behind at most this many checks.
  static constexpr std::size_t max_running_count = 8;
  // A further request is dropped, and its sender repeats it.
  static constexpr std::size_t max_waiting_count = 2'048;

  explicit CertificateChecker(ControllerContext& context) : context_(context) {}

  // Returns nullopt until the verdicts are ready. Unless the request is dropped or duplicates a
  // pending one, retry then runs later, and is to repeat this call.
  [[nodiscard]] std::optional<CertificateVerdicts> poll_verdicts(
      const ike::HalfOpenSa& half_open_sa, const ike::AuthRequest& request,
      const std::set<std::string>& tenant_names, Task retry);

 private:
  void start_check(const ike::HalfOpenSa& half_open_sa, const ike::AuthRequest& request,
                   const std::set<std::string>& tenant_names, Task retry);
  void retry_waiting_requests();

  ControllerContext& context_;
  std::set<ike::IkeSpi> running_spis_;
  std::set<ike::IkeSpi> waiting_spis_;
  std::deque<std::pair<ike::IkeSpi, Task>> waiting_retries_;
  std::map<ike::IkeSpi, CertificateVerdicts> finished_checks_;  // Empty except during a retry.
  CallbackScope scope_;
};

}  // namespace ipsecgw
