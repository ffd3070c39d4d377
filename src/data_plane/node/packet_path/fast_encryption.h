#pragma once

#include "data_plane/node/packet_path/encryption_stage.h"
#include "data_plane/node/packet_path/packet_accounting.h"
#include "data_plane/node/packet_path/packet_vector.h"
#include "data_plane/node/packet_path/record_cache.h"

namespace ipsecgw {

// The outbound half of the fast path. Its passes find the SAs, update their records, admit and
// number the packets, run the cipher, and write the frames' headers.
class FastEncryption {
 public:
  // Every argument must outlive this object.
  FastEncryption(StageContext& context, RecordCache& records, PacketAccounting& accounting,
                 EncryptionStage& stage)
      : context_(context), records_(records), accounting_(accounting), stage_(stage) {}

  // As FastDecryption::process_packets().
  void process_packets(PacketVector entries, std::vector<Packet*>& exceptions);
  // Call it after each flush of the output.
  void free_copies() { copies_.clear_packets(); }

 private:
  struct Selection {
    InstalledSa* sa = nullptr;  // Null for an exception.
    std::uint32_t inner_size = 0;
    bool is_tcp_syn = false;
  };
  struct PendingFrame {
    MutableByteSpan payload;
    const FrameTemplate* frame_template = nullptr;
    FrameTemplate::Fields fields;
  };

  void find_sas(PacketVector entries);
  void update_records(PacketVector entries);
  [[nodiscard]] Selection select_sa(const VectorEntry& entry);
  [[nodiscard]] Selection select_uncovered_sa(const HostedTunnel& tunnel, const Packet& packet);
  void prepare_packet(Packet& packet, const Selection& selection, bool is_part_of_run);
  // Each returns the memory of the ESP packet, with inner_packet at the payload's offset.
  [[nodiscard]] MutableByteSpan prepare_frame(const Packet& packet, const InstalledSa& sa,
                                              ByteSpan inner_packet, std::size_t esp_size);
  [[nodiscard]] Expected<MutableByteSpan, DropReason> prepare_datagram(InstalledSa& sa,
                                                                       ByteSpan inner_packet);
  void finish_packets();

  StageContext& context_;
  RecordCache& records_;
  PacketAccounting& accounting_;
  EncryptionStage& stage_;
  esp::AeadBatch jobs_;
  // The frames of packets without a buffer.
  PacketBuffer<BufferedBytes, std::size_t{64} << 10U> copies_;
  std::size_t frame_count_ = 0;
  std::array<PendingFrame, max_vector_size> pending_frames_;
  std::array<Frame, max_vector_size> frames_;
};

}  // namespace ipsecgw
