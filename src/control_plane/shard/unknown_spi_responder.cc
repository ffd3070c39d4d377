#include "control_plane/shard/unknown_spi_responder.h"

#include "control_plane/ike/message.h"
#include "control_plane/shard/ike_datagrams.h"
#include "shared/common/proto_conversion.h"

namespace ipsecgw {

std::optional<ike::Datagram> UnknownSpiResponder::prepare_response(
    ike::Header header, const proto::IkeDatagram& datagram, ike::NotifyType type) {
  if (std::exchange(header.is_response, true)) return std::nullopt;
  header.is_from_initiator = !header.is_from_initiator;
  Bytes payload = ike::encode_plain_message(header, {.notifies = {{type}}});
  if (payload.size() > datagram.payload().size() ||
      !rate_limiter_.take_tokens(context_.loop.get_time())) {
    return std::nullopt;
  }
  return ike::Datagram{to_ike_datagram(datagram).path, std::move(payload)};
}

void UnknownSpiResponder::handle_unparsed_datagram(const proto::IkeDatagram& datagram) {
  const auto header = ike::parse_later_version_header(as_byte_span(datagram.payload()));
  if (!header) return;
  const auto response = prepare_response(*header, datagram, ike::NotifyType::invalid_major_version);
  if (!response) return;
  send_ike_datagram(context_.transport, to_incarnation_id(datagram.frontend()), *response);
}

void UnknownSpiResponder::send_response(const proto::IkeDatagram& request, Bytes response) {
  if (!rate_limiter_.take_tokens(context_.loop.get_time())) return;
  send_ike_datagram(context_.transport, to_incarnation_id(request.frontend()),
                    {to_ike_datagram(request).path, std::move(response)});
}

void UnknownSpiResponder::handle_datagram(const ike::Header& header,
                                          const proto::IkeDatagram& datagram) {
  // The half-open SA of such a request may be on another controller.
  if (header.continues_handshake()) return;
  auto response = prepare_response(header, datagram, ike::NotifyType::invalid_ike_spi);
  if (!response) return;
  context_.store.probe_watch(scope_.bind_callback(
      [this, frontend = to_incarnation_id(datagram.frontend()), response = std::move(*response),
       spi = header.get_receiver_spi()](bool is_synchronized) {
        if (is_synchronized && !directory_.is_known_spi(spi)) {
          send_ike_datagram(context_.transport, frontend, response);
        }
      }));
}

}  // namespace ipsecgw
