// An IKE message in transit, and the part of it that can be read without keys.
#pragma once

#include "shared/common/address.h"
#include "shared/common/bytes.h"
#include "shared/common/error.h"

namespace ipsecgw::ike {

using IkeSpi = std::uint64_t;
using MessageId = std::uint32_t;

struct Path {
  Endpoint local;
  Endpoint remote;
  bool is_nat_t_port = false;  // The ports carry ESP too, like UDP 4500.

  bool operator==(const Path&) const = default;
};

struct Datagram {
  Path path;
  Bytes payload;  // Begins with the IKE header. The caller strips and adds the non-ESP marker.
  unsigned transmission_index = 0;  // Of a request of the local end.
};

enum class ExchangeType : std::uint8_t {
  ike_sa_init = 34,
  ike_auth = 35,
  create_child_sa = 36,
  informational = 37,
  ike_intermediate = 43,  // RFC 9242.
  ike_followup_ke = 44,   // RFC 9370.
};

// RFC 7296, section 3.1.
struct Header {
  static constexpr std::size_t size = 28;

  IkeSpi initiator_spi = 0;
  IkeSpi responder_spi = 0;
  ExchangeType exchange_type = ExchangeType::ike_sa_init;
  bool is_from_initiator = false;  // The sender is the original initiator of the IKE SA.
  bool is_response = false;
  MessageId message_id = 0;

  // The SPI that the receiver chose. Zero in an IKE_SA_INIT request.
  [[nodiscard]] IkeSpi get_receiver_spi() const {
    return is_from_initiator ? responder_spi : initiator_spi;
  }
  [[nodiscard]] bool is_sa_init_request() const {
    return exchange_type == ExchangeType::ike_sa_init && !is_response;
  }
  // Whether the exchange follows IKE_SA_INIT, on an IKE SA that is not authenticated yet.
  [[nodiscard]] bool continues_handshake() const {
    return exchange_type == ExchangeType::ike_intermediate ||
           exchange_type == ExchangeType::ike_auth;
  }
  [[nodiscard]] bool is_in_handshake() const {
    return exchange_type == ExchangeType::ike_sa_init || continues_handshake();
  }
  // Whether handling the message can involve a Diffie-Hellman or ML-KEM computation.
  [[nodiscard]] bool may_need_key_exchange() const {
    return exchange_type != ExchangeType::ike_auth && exchange_type != ExchangeType::informational;
  }
};

// Fails unless message is IKEv2, has a known exchange type and has the length that it states.
[[nodiscard]] Expected<Header> parse_header(ByteSpan message);

}  // namespace ipsecgw::ike
