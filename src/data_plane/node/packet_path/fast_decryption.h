#pragma once

#include "data_plane/node/packet_path/decryption_stage.h"
#include "data_plane/node/packet_path/packet_accounting.h"
#include "data_plane/node/packet_path/packet_vector.h"
#include "data_plane/node/packet_path/record_cache.h"

namespace ipsecgw {

// The inbound half of the fast path. Its passes find the SAs, update their records, admit the
// packets, run the cipher, and turn the plaintext into frames that wait in the DeliveryStage.
class FastDecryption {
 public:
  // Every argument must outlive this object.
  FastDecryption(StageContext& context, RecordCache& records, PacketAccounting& accounting,
                 DecryptionStage& stage, DeliveryStage& delivery)
      : context_(context),
        records_(records),
        accounting_(accounting),
        stage_(stage),
        delivery_(delivery) {}

  // Appends to exceptions the packets that need the stages, and the later ones of their tunnels.
  // It has not changed or counted those.
  void process_packets(PacketVector entries, std::vector<Packet*>& exceptions);

 private:
  // Where a packet is decrypted to.
  enum class Memory : std::uint8_t {
    own_buffer,
    allocation,  // DeliveryStage::allocate_packet()
    run,         // DeliveryStage::reserve_packet(), which requires the previous packet's size.
  };
  struct AdmittedPacket {
    Packet* packet;
    InstalledSa* sa;
    esp::AeadJob* job;  // Not set for Memory::run.
    esp::SequenceNumber number;
    Memory memory;
  };

  void find_sas(PacketVector entries);
  void update_records(PacketVector entries);
  // Returns null for an exception.
  [[nodiscard]] InstalledSa* select_sa(const VectorEntry& entry);
  // Takes the entries from begin_index to end_index, and returns a part of admitted_packets_.
  [[nodiscard]] std::span<const AdmittedPacket> admit_packets(PacketVector entries,
                                                              std::size_t begin_index,
                                                              std::size_t end_index,
                                                              std::vector<Packet*>& exceptions);
  void decrypt_packets(std::span<const AdmittedPacket> packets);
  void finish_packet(const AdmittedPacket& admitted, const esp::AeadJob& job);
  void finish_run_packet(const AdmittedPacket& admitted);
  void finish_uncovered_packet(const AdmittedPacket& admitted, MutableByteSpan plaintext);
  // Returns false if packet cannot leave as a frame. It follows its VXLAN headers.
  [[nodiscard]] bool deliver_frame(const AdmittedPacket& admitted,
                                   const FrameTemplate& frame_template, MutableByteSpan packet,
                                   std::uint16_t flow_hash);
  void deliver_datagram(const AdmittedPacket& admitted, const DeliveryStage::Route& route,
                        MutableByteSpan packet);

  StageContext& context_;
  RecordCache& records_;
  PacketAccounting& accounting_;
  DecryptionStage& stage_;
  DeliveryStage& delivery_;
  esp::AeadBatch jobs_;
  std::array<AdmittedPacket, max_vector_size> admitted_packets_;
};

}  // namespace ipsecgw
