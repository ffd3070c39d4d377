#pragma once

#include <vector>

#include "shared/packet/datagram.h"

namespace ipsecgw {

// Lets a node's witness and its first worker use one socket. Where two nodes witness each other, an
// acknowledgement then follows the update for the same endpoint, and the socket sends both as one
// GSO message. That halves the ledger's cost in the kernel (journal/mutual-witnesses.md).
//
// It is the worker's output. Sans-I/O and not thread-safe.
class SharedLedgerPort final : public DatagramOutput {
 public:
  // Each is valid until the next split_batch().
  struct Recipients {
    std::span<const ReceivedDatagram> witness;
    std::span<const ReceivedDatagram> worker;
  };

  // socket must outlive this object.
  explicit SharedLedgerPort(DatagramOutput& socket) : socket_(socket) {}

  [[nodiscard]] Recipients split_batch(std::span<const ReceivedDatagram> datagrams);

  // Its datagrams wait for the next send_batch(), so end each iteration with an empty one.
  [[nodiscard]] DatagramOutput& get_witness_output() { return witness_output_; }
  void send_batch(std::span<const OutgoingDatagram> datagrams) override;

 private:
  struct DeferredOutput final : DatagramOutput {
    struct Entry {
      Endpoint destination;
      std::size_t offset = 0;
      std::size_t size = 0;
    };

    void send_batch(std::span<const OutgoingDatagram> datagrams) override;

    std::vector<Entry> entries;
    Bytes payloads;
  };

  DatagramOutput& socket_;
  DeferredOutput witness_output_;
  std::vector<OutgoingDatagram> outgoing_datagrams_;
  std::vector<ReceivedDatagram> witness_datagrams_;
  std::vector<ReceivedDatagram> worker_datagrams_;
};

}  // namespace ipsecgw
