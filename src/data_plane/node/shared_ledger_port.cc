#include "data_plane/node/shared_ledger_port.h"

#include "shared/ledger/node_channel.h"

namespace ipsecgw {

SharedLedgerPort::Recipients SharedLedgerPort::split_batch(
    std::span<const ReceivedDatagram> datagrams) {
  witness_datagrams_.clear();
  worker_datagrams_.clear();
  for (const ReceivedDatagram& datagram : datagrams) {
    (is_for_witness(datagram.payload) ? witness_datagrams_ : worker_datagrams_).push_back(datagram);
  }
  return {witness_datagrams_, worker_datagrams_};
}

void SharedLedgerPort::send_batch(std::span<const OutgoingDatagram> datagrams) {
  outgoing_datagrams_.assign(datagrams.begin(), datagrams.end());
  for (const auto& [destination, offset, size] : witness_output_.entries) {
    const auto predecessor =
        std::ranges::find(outgoing_datagrams_.rbegin(), outgoing_datagrams_.rend(), destination,
                          &OutgoingDatagram::destination);
    outgoing_datagrams_.insert(
        predecessor == outgoing_datagrams_.rend() ? outgoing_datagrams_.end() : predecessor.base(),
        {.destination = destination,
         .payload = ByteSpan(witness_output_.payloads).subspan(offset, size)});
  }
  if (!outgoing_datagrams_.empty()) socket_.send_batch(outgoing_datagrams_);
  witness_output_.entries.clear();
  witness_output_.payloads.clear();
}

void SharedLedgerPort::DeferredOutput::send_batch(std::span<const OutgoingDatagram> datagrams) {
  for (const OutgoingDatagram& datagram : datagrams) {
    entries.push_back({datagram.destination, payloads.size(), datagram.get_size()});
    for (const ByteSpan part : {datagram.header, datagram.payload}) {
      payloads.insert(payloads.end(), part.begin(), part.end());
    }
  }
}

}  // namespace ipsecgw
