#pragma once

#include <map>
#include <set>

#include "data_plane/esp/transform.h"
#include "shared/ledger/ledger_message.h"
#include "simulator/cluster.h"

namespace ipsecgw::simulator {

// Checks the counter ledger at every packet that leaves the gateway, so that a violation of P1 or
// P2 shows without the crash that would expose it. It reads only what is sent on the networks.
//
// - ESP leaves only with a number below an outbound_limit that a write quorum has acknowledged.
// - A packet is delivered only after a write quorum has acknowledged a mark at or above its number.
// - An entry holds only its own values: a number that the SA's device has sent, or known tenures.
class LedgerMonitor {
 public:
  // cluster must outlive this object, and its loop must not run afterwards.
  explicit LedgerMonitor(Cluster& cluster);

  // Ends the checks, and frees their records, which grow with every packet.
  void stop_checks() { records_.reset(); }

 private:
  using WitnessIds = std::set<IncarnationId>;

  struct Sa {
    std::set<WorkerId> workers;  // Those that have been sent its keys.
    std::uint64_t highest_sent_number = 0;
    std::uint64_t replicated_mark = 0;
    std::uint64_t replicated_limit = 0;
  };
  struct InboundPacket {
    SaId sa_id = 0;
    std::uint64_t number = 0;
  };
  struct Update {
    std::uint32_t authority_version = 0;
    std::vector<LedgerRecord> records;
    WitnessIds witnesses;  // Those that have acknowledged it.
  };
  struct WorkerLedger {
    std::map<std::uint32_t, WitnessIds> current_sets;  // By authority version.
    // Of a joint authority, until its current set has acknowledged an update that was sent under
    // it.
    std::map<std::uint32_t, WitnessIds> next_sets;
    // Those next sets afterwards. The worker may then commit to one before it announces that.
    std::map<std::uint32_t, WitnessIds> adoptable_sets;
    std::uint32_t relied_version = 0;  // A packet has left that only this adoptable set covers.
    std::map<UpdateNumber, Update> pending_updates;  // Those without a write quorum.
    UpdateNumber highest_number = 0;
    bool has_lacked_witnesses = false;  // Its write quorum was then zero.
  };
  struct Records {
    std::map<SaId, Sa> sas;
    // An IKE_AUTH request that is handled twice yields one SA with two inbound SPIs.
    std::map<std::pair<Spi, SaId>, esp::Transform> inbound_transforms;
    std::multimap<Spi, SaId> sas_by_outbound_spi;
    std::set<TenureId> tenures{0};
    std::map<WorkerId, WorkerLedger> ledgers;
    // A device can send on an SA before any node has its keys.
    std::multimap<Spi, Bytes> undecrypted_packets;
    std::multimap<std::size_t, InboundPacket> packets_by_payload_hash;
  };

  void record_command(const proto::AcquireCommand& command);
  void record_sa(const proto::ChildSaParameters& parameters, const WorkerId& worker);
  void record_node_datagram(const ReceivedDatagram& datagram);
  void record_notice(ByteSpan payload);
  void record_update(ByteSpan payload);
  void check_entry(const LedgerRecord& record);
  void record_acknowledgement(const IncarnationId& witness, ByteSpan payload);
  void apply_replicated_updates(WorkerLedger& ledger);

  void handle_edge_datagram(const EdgeDatagram& datagram);
  // Returns false unless packet is authentic under a known SA.
  bool record_inbound_packet(ByteSpan packet);
  void check_sent_packet(const esp::Header& header);
  void check_delivery(ByteSpan inner_packet);
  // Whether an adoptable set holds a record of sa_id whose field is at least min_value. The
  // worker's next authority must then have that set.
  [[nodiscard]] bool rely_on_adoptable_set(SaId sa_id, std::uint64_t LedgerRecord::*field,
                                           std::uint64_t min_value);
  [[nodiscard]] bool has_lacked_witnesses(const Sa& sa) const;

  Cluster& cluster_;
  std::unique_ptr<Records> records_ = std::make_unique<Records>();
};

}  // namespace ipsecgw::simulator
