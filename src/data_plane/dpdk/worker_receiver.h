// Takes a worker's link and ledger datagrams from its queue of the ports.
#pragma once

#include <mutex>

#include "data_plane/dpdk/frame_parser.h"
#include "data_plane/dpdk/port_queue.h"

namespace ipsecgw {

// Each poll empties the receive rings into a longer queue. So ledger datagrams overtake a backlog
// of packets, the backlog's delay is known, and an overload costs excess packets rather than
// committed ones. A card selects the ring by a hash, so a datagram for another worker is passed to
// that one.
class WorkerReceiver {
 public:
  struct Options {
    IpAddress address;
    std::uint16_t link_port = 0;
    std::uint16_t ledger_port = 0;
    std::size_t queue_size = 0;  // A power of 2.
    PacketThread::BatchHandler handle_link_datagrams;
    PacketThread::BatchHandler handle_ledger_datagrams;
  };

  // Of the datagrams from other workers that wait for the next poll.
  static constexpr std::size_t max_inbox_count = 8192;
  static constexpr std::size_t batch_size = 256;
  static constexpr std::size_t max_batch_count = 2;  // For each poll.

  // queue and drops must outlive this object.
  WorkerReceiver(Options options, PortQueue& queue, DropCounters& drops);

  // Call it for every other worker of the node, before any of their threads starts.
  void add_sibling(WorkerReceiver& sibling);

  // A PacketThread::Poller. The payloads are valid until release_datagrams().
  PacketThread::InputState poll_datagrams(TimePoint current_time, bool is_stale);
  // Frees the buffers that the handlers have not taken. Call it at the end of each iteration.
  void release_datagrams();

 private:
  static constexpr std::size_t receive_burst_size = 128;

  struct Entry {
    // It has all that a handler needs, because the frame may have left the cache by then.
    [[nodiscard]] MutableByteSpan get_payload() const { return {payload, payload_size}; }

    std::uint8_t* payload = nullptr;
    FrameBuffer* buffer = nullptr;
    TimePoint receive_time;
    Endpoint source;
    std::uint16_t payload_size = 0;
    std::uint16_t destination_port = 0;
  };
  struct Sibling {
    WorkerReceiver* receiver = nullptr;
    std::vector<Entry> entries;
  };

  // Returns the number of frames that it has read.
  std::size_t read_port(std::size_t port, TimePoint current_time);
  void sort_frame(std::size_t port, const MacAddress& mac_address, const Frame& frame,
                  TimePoint current_time);
  [[nodiscard]] bool has_port(std::uint16_t port) const {
    return port == options_.link_port || port == options_.ledger_port;
  }
  // Returns false if no sibling has the port of entry.
  bool pass_to_sibling(const Entry& entry);
  void exchange_entries();
  void accept_entry(const Entry& entry);
  void drop_entry(const Entry& entry, DropReason reason);
  void deliver_link_batch(TimePoint current_time);

  const Options options_;
  PortQueue& queue_;
  DropCounters& drops_;
  std::vector<Sibling> siblings_;

  std::mutex inbox_mutex_;
  std::vector<Entry> inbox_;  // Guarded by inbox_mutex_.
  std::vector<Entry> taken_inbox_;

  std::array<Frame, receive_burst_size> burst_;
  Entry other_entry_;
  std::vector<Entry> link_entries_;  // A ring of queue_size, and room for prefetches.
  std::size_t first_index_ = 0;
  std::size_t link_count_ = 0;
  std::vector<ReceivedDatagram> link_datagrams_;
  std::vector<ReceivedDatagram> ledger_datagrams_;
  std::array<Frame, max_batch_count * batch_size> link_frames_;  // Handles point into it.
  std::size_t link_frame_count_ = 0;
  std::vector<Frame> finished_frames_;
};

}  // namespace ipsecgw
