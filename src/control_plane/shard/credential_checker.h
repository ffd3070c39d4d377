// Verifies an IKE_AUTH request against each tunnel that it may be for. Certificates, and long lists
// of pre-shared keys, are verified on the thread pool.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "control_plane/ike/authentication.h"
#include "control_plane/ike/half_open_sa.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

// Valid until the mirror's next update.
using CandidateTunnels = std::vector<const proto::TunnelRecord*>;

struct CredentialVerdicts {
  [[nodiscard]] bool has_valid_credential() const;

  // By the uid of each tunnel with certificates.
  std::map<std::uint64_t, ike::CertificateVerdict> certificates;
  // The uid of each tunnel whose pre-shared key, and PPK if any, the request was signed with.
  std::set<std::uint64_t> psk_tunnel_uids;
  std::string decryption_error;  // Empty if every stored key was readable.
};

class CredentialChecker {
 public:
  // An established tunnel's key exchange waits on the pool behind at most this many checks.
  static constexpr std::size_t max_running_count = 8;
  // A further request is dropped, and its sender repeats it.
  static constexpr std::size_t max_waiting_count = 2'048;
  // Up to this many pre-shared keys are tried on the event loop.
  static constexpr std::size_t max_inline_key_count = 32;

  explicit CredentialChecker(ControllerContext& context) : context_(context) {}

  // Returns nullopt until the verdicts are ready. Unless the request is dropped or duplicates a
  // pending one, retry then runs later, and is to repeat this call.
  [[nodiscard]] std::optional<CredentialVerdicts> poll_verdicts(const ike::HalfOpenSa& half_open_sa,
                                                                const ike::AuthRequest& request,
                                                                const CandidateTunnels& candidates,
                                                                Task retry);

 private:
  void start_check(const ike::HalfOpenSa& half_open_sa, const ike::AuthRequest& request,
                   const CandidateTunnels& candidates, Task retry);
  void retry_waiting_requests();

  ControllerContext& context_;
  std::set<ike::IkeSpi> running_spis_;
  std::set<ike::IkeSpi> waiting_spis_;
  std::deque<std::pair<ike::IkeSpi, Task>> waiting_retries_;
  std::map<ike::IkeSpi, CredentialVerdicts> finished_checks_;  // Empty except during a retry.
  CallbackScope scope_;
};

}  // namespace ipsecgw
