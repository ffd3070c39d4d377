// The responder's part of a handshake before the tunnel is known:
//
//   screen_sa_init()          cheap and stateless: syntax, cookie, proposal and group
//   HalfOpenSa::create()      Diffie-Hellman, on any thread; send get_response()
//   answer_intermediate()     ML-KEM, if the suite has it; send get_intermediate_response()
//   read_auth_request()       the identities of IKE_AUTH, with which the caller finds the tunnel
//   Session::accept_handshake()   in the process that owns the tunnel
#pragma once

#include <optional>
#include <string>

#include "control_plane/ike/encoding/datagram.h"
#include "control_plane/ike/encoding/payloads.h"
#include "control_plane/ike/keys.h"
#include "control_plane/ike/negotiation.h"
#include "control_plane/ike/policy.h"
#include "shared/common/random.h"
#include "shared/common/time.h"

namespace ipsecgw::ike {

// Makes the initiator prove that it receives at its address (RFC 7296, section 2.6). Responders
// that share secret accept each other's cookies, until the end of the minute.
struct CookieRule {
  ByteSpan secret;
  WallTime wall_time;
};

// An IKE_SA_INIT request that passed screening. It owns its data.
struct SaInitRequest {
  Datagram datagram;
  IkeSpi initiator_spi = 0;
  Payloads payloads;
  Selection<IkeSuite> selection;
  bool uses_encapsulation = false;
  bool forces_encapsulation = false;
};

struct SaInitRefusal {
  enum class Cause : std::uint8_t { malformed, cookie_required, other_group_required, no_proposal };

  Cause cause;
  std::optional<Datagram> response;
  std::string reason;
};

// Pass a cookie_rule under load. Without one, a cookie in the request is ignored.
[[nodiscard]] Expected<SaInitRequest, SaInitRefusal> screen_sa_init(
    const Datagram& datagram, const IkePolicy& policy,
    const std::optional<CookieRule>& cookie_rule);

// What an IKE_AUTH request claims. Nothing in it is verified yet.
struct AuthRequest {
  Identity initiator_id;
  std::optional<Identity> responder_id;
  Payloads payloads;
};

// An IKE SA between the IKE_SA_INIT response and IKE_AUTH. The caller bounds the number
// of these and their age.
class HalfOpenSa {
 public:
  // Fails if the initiator's public value is invalid. store_revision is the latest revision that
  // the caller knows; see Session::accept_handshake().
  [[nodiscard]] static Expected<HalfOpenSa> create(SaInitRequest request, Revision store_revision,
                                                   RandomSource& random);

  [[nodiscard]] SecretBytes serialize_state() const;
  [[nodiscard]] static Expected<HalfOpenSa> restore_state(ByteSpan serialized);

  [[nodiscard]] IkeSpi get_local_spi() const { return keys_.responder_spi; }

  // The IKE_SA_INIT response. Send it again if is_retransmitted_request().
  [[nodiscard]] const Bytes& get_response() const { return transcript_.response; }
  [[nodiscard]] bool is_retransmitted_request(ByteSpan message) const;
  // A peer signs the last request that it sent, which has the latest cookie that any controller
  // gave it. Returns the request with each other cookie that rule gives within one minute of its
  // time.
  [[nodiscard]] std::vector<Bytes> list_alternative_requests(const CookieRule& rule) const;
  // request is a result of list_alternative_requests().
  void set_signed_request(Bytes request) { transcript_.request = std::move(request); }

  // Whether the suite has a KEM, and no request for it has been answered.
  [[nodiscard]] bool awaits_intermediate() const {
    return keys_.suite.kem != Kem::none && intermediate_response_.empty();
  }
  // Requires awaits_intermediate(), which stays true unless message is a whole IKE_INTERMEDIATE
  // request under this SA's keys. If such a request fails, the response is a refusal, and no
  // IKE_AUTH request is read.
  [[nodiscard]] Expected<void> answer_intermediate(ByteSpan message, RandomSource& random);
  [[nodiscard]] const std::vector<Bytes>& get_intermediate_response() const {
    return intermediate_response_;
  }
  // Whether message repeats the answered request, or its first fragment (RFC 7383, section 2.6.1).
  [[nodiscard]] bool is_retransmitted_intermediate(ByteSpan message) const;

  // Fails unless message is a well-formed IKE_AUTH request under this SA's keys. Drop it then.
  [[nodiscard]] Expected<AuthRequest> read_auth_request(ByteSpan message) const;
  // Fails unless policy, which was unknown at IKE_SA_INIT, allows the selected suite.
  [[nodiscard]] Negotiated<void> check_policy(const IkePolicy& policy) const;
  [[nodiscard]] bool verify_psk(const AuthRequest& request, ByteSpan psk, ByteSpan ppk = {}) const;
  // Returns why an IKE_AUTH request under this SA's keys fails whatever its credentials: it is
  // malformed (RFC 7296, section 2.21.2) or has crossed a NAT that it prohibits.
  [[nodiscard]] std::optional<Failure> find_request_error(const Datagram& request) const;
  // Returns the IKE_AUTH response that has only error.
  [[nodiscard]] Bytes make_auth_failure(RandomSource& random,
                                        const Notify& error = {
                                            NotifyType::authentication_failed}) const;

  [[nodiscard]] const IkeSaKeys& get_keys() const { return keys_; }
  [[nodiscard]] const Transcript& get_transcript() const { return transcript_; }
  [[nodiscard]] const Path& get_sa_init_path() const { return sa_init_path_; }
  [[nodiscard]] Revision get_store_revision() const { return store_revision_; }
  [[nodiscard]] bool uses_encapsulation() const { return uses_encapsulation_; }
  void disable_encapsulation() { uses_encapsulation_ = false; }

  // See negotiate_max_message_size() and adapt_max_message_size().
  [[nodiscard]] std::size_t get_max_message_size() const { return max_message_size_; }
  void adapt_to_fragment(ByteSpan authenticated_fragment);

 private:
  HalfOpenSa() = default;

  [[nodiscard]] Expected<PayloadChain> decrypt_auth_request(ByteSpan message) const;

  IkeSaKeys keys_;
  Transcript transcript_;
  Path sa_init_path_;
  Revision store_revision_ = 0;
  bool uses_encapsulation_ = false;
  std::size_t max_message_size_ = 0;
  std::vector<Bytes> intermediate_response_;
  SecretBytes intermediate_material_;  // Of the keys that protect that exchange.
};

}  // namespace ipsecgw::ike
