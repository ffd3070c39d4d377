// Two real sessions. The input schedules their exchanges and replaces the plaintext of their
// messages, which is encrypted again with the keys of their first IKE SA. The first
// step's selector chooses between ML-KEM with a PPK and neither.
#include "control_plane/ike/message.h"
#include "control_plane/ike/testing/session_pair.h"
#include "fuzz/fuzz_target.h"

namespace ipsecgw::fuzz {
namespace {

using ike::Session;

// A step's selector is 2 * operation for the peer, and 1 more for the gateway.
enum class Operation : std::uint8_t {
  deliver,
  drop,
  rekey_child,
  rekey_ike_sa,
  check_liveness,
  delete_child,
  delete_all_sas,
  advance_time,
  fail_over,
};
constexpr int operation_count = static_cast<int>(Operation::fail_over) + 1;

Step make_step(Operation operation, bool is_gateway, Bytes payload = {}) {
  return {static_cast<std::uint8_t>(2 * static_cast<int>(operation) + (is_gateway ? 1 : 0)),
          std::move(payload)};
}

// The plaintext of IKE_SA_INIT is the message. That of any other message is:
// exchange type (1) | type of the first payload (1) | payloads
class SessionDriver : public ike::SessionPair {
 public:
  explicit SessionDriver(bool is_post_quantum) {
    if (is_post_quantum) enable_kem(ike::Kem::ml_kem_768);
    for (ike::SessionHost* host : {&peer, &gateway}) {
      // A failover retransmits at once, so a response that is dropped would repeat without end.
      host->fails_over_before_each_message = false;
      // The other groups would take most of the time of an execution.
      host->policy.ike.groups = {ike::DhGroup::x25519, ike::DhGroup::p_256};
      host->policy.esp.groups = {ike::DhGroup::x25519, ike::DhGroup::none};
      if (is_post_quantum) set_ppk(*host, "key");
    }
    start_handshake(peer);
  }

  void run_step(const Step& step) {
    ike::SessionHost& host = step.selector % 2 == 0 ? peer : gateway;
    const auto operation = static_cast<Operation>(step.selector / 2 % operation_count);
    run_operation(host, operation, step.payload);
    peer.run_due_timeout();
    gateway.run_due_timeout();
  }

  // Returns no bytes for a message of a later IKE SA.
  Bytes read_plaintext(const Bytes& message) const {
    const ike::Header header = ike::parse_header(message).value();
    if (header.exchange_type == ike::ExchangeType::ike_sa_init) return message;
    auto chain = decrypt_message(get_keys(header, !header.is_from_initiator), message);
    if (!chain) return {};
    chain->bytes.insert(chain->bytes.begin(), {static_cast<std::uint8_t>(header.exchange_type),
                                               static_cast<std::uint8_t>(chain->first_type)});
    return chain->bytes;
  }

 private:
  void run_operation(ike::SessionHost& host, Operation operation, const Bytes& plaintext) {
    const auto children = host.get_outbound_children();
    const SaId child_id = children.empty() ? 0 : children.front().sa_id();
    switch (operation) {
      case Operation::deliver:
        if (host.output_queue.empty()) break;
        replace_plaintext(host.output_queue.front().payload, plaintext);
        deliver_from(host);
        if (!gateway.half_open_sas.empty() &&
            gateway.half_open_sas.back().get_intermediate_response().empty())
          sa_init_keys_ = gateway.half_open_sas.back().get_keys();
        break;
      case Operation::drop:
        host.output_queue.clear();
        break;
      case Operation::rekey_child:
        host.run_step(&Session::rekey_child, child_id);
        break;
      case Operation::rekey_ike_sa:
        host.run_step(&Session::rekey_ike_sa);
        break;
      case Operation::check_liveness:
        host.run_step(&Session::check_liveness);
        break;
      case Operation::delete_child:
        host.start_child_deletion(child_id);
        break;
      case Operation::delete_all_sas:
        host.run_step(&Session::delete_all_sas);
        break;
      case Operation::fail_over:
        host.fail_over();
        break;
      case Operation::advance_time:
        advance_clocks(20s);
        break;
    }
  }

  void replace_plaintext(Bytes& message, const Bytes& plaintext) {
    if (plaintext.size() < 2) return;
    ike::Header header = ike::parse_header(message).value();
    if (header.exchange_type == ike::ExchangeType::ike_sa_init) {
      message = plaintext;
    } else if (!gateway.half_open_sas.empty()) {
      const ike::IkeSaKeys keys = get_keys(header, header.is_from_initiator);
      header.exchange_type = ike::ExchangeType{plaintext[0]};
      const ike::PayloadChain chain{ike::PayloadType{plaintext[1]},
                                    {plaintext.begin() + 2, plaintext.end()}};
      message = encrypt_message(keys, header, chain, /*aead_iv=*/0, iv_random_,
                                ike::find_fragment_position(message));
    }
  }

  ike::IkeSaKeys get_keys(const ike::Header& header, bool is_initiator) const {
    ike::IkeSaKeys keys = header.exchange_type == ike::ExchangeType::ike_intermediate
                              ? sa_init_keys_
                              : gateway.half_open_sas.back().get_keys();
    keys.local_role = is_initiator ? ike::Role::initiator : ike::Role::responder;
    return keys;
  }

  SeededRandom iv_random_{0};
  ike::IkeSaKeys sa_init_keys_;
};

// Returns the steps of a handshake, then commands, then the exchanges that they cause.
Bytes record_steps(bool is_post_quantum, const std::vector<Step>& commands) {
  SessionDriver driver(is_post_quantum);
  std::vector<Step> steps{{static_cast<std::uint8_t>(is_post_quantum)}};
  const auto deliver_messages = [&] {
    while (!driver.peer.output_queue.empty() || !driver.gateway.output_queue.empty()) {
      const bool is_gateway = driver.peer.output_queue.empty();
      const Bytes& message = (is_gateway ? driver.gateway : driver.peer).output_queue[0].payload;
      steps.push_back(make_step(Operation::deliver, is_gateway, driver.read_plaintext(message)));
      driver.run_step(steps.back());
    }
  };
  deliver_messages();
  IPSECGW_CHECK(driver.can_carry_traffic(), "no child SA after {} messages", steps.size());
  for (const Step& command : commands) driver.run_step(steps.emplace_back(command));
  deliver_messages();
  return encode_steps(steps);
}

}  // namespace

std::vector<Bytes> make_seeds() {
  std::vector<Bytes> seeds;
  for (const Operation operation :
       {Operation::rekey_child, Operation::rekey_ike_sa, Operation::check_liveness,
        Operation::delete_child, Operation::delete_all_sas}) {
    const Step command = make_step(operation, /*is_gateway=*/false);
    for (const bool is_post_quantum : {false, true}) {
      seeds.push_back(record_steps(is_post_quantum, {command}));
      for (const Operation collision :
           {Operation::rekey_child, Operation::rekey_ike_sa, Operation::fail_over}) {
        seeds.push_back(
            record_steps(is_post_quantum, {command, make_step(collision, /*is_gateway=*/true)}));
      }
    }
  }
  return seeds;
}

// run_until_idle() aborts on a livelock.
void run_input(ByteSpan input) {
  const std::vector<Step> steps = decode_steps(input);
  if (steps.empty()) return;
  SessionDriver driver(steps.front().selector % 2 == 1);
  for (const Step& step : std::span(steps).subspan(1)) driver.run_step(step);
  driver.run_until_idle();
}

}  // namespace ipsecgw::fuzz
