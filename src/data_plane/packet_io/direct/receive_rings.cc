#include "data_plane/packet_io/direct/receive_rings.h"

#include <bpf/bpf.h>

#include <atomic>
#include <numeric>
#include <set>

#include "data_plane/packet_io/direct/aggregate.h"
#include "data_plane/packet_io/direct/receive_ring_layout.h"
#include "data_plane/packet_io/routing/network_interface.h"

// Defined by ipsecgw_embed_bpf_object() in cmake/targets.cmake.
extern "C" const std::uint8_t receive_rings_object[];
extern "C" const std::uint32_t receive_rings_object_size;

namespace ipsecgw {
namespace {

// A batch ends at about this size, so that it stays in the cache while it is processed.
constexpr std::size_t max_ring_batch_byte_count = std::size_t{256} << 10U;

// The reader of one ring. libbpf's frees each record before it returns the next, so it cannot
// return a batch without copying it.
class RingInput final : public DatagramInput {
 public:
  static Expected<std::unique_ptr<DatagramInput>> open(const Endpoint& endpoint,
                                                       const ReceiveRingOptions& options,
                                                       ReceiveRingState& state) {
    FileDescriptor map(bpf_map_create(BPF_MAP_TYPE_RINGBUF, "ring", 0, 0, options.size, nullptr));
    if (!map.is_open()) {
      return make_system_error(fmt::format("create a receive ring of {} bytes", options.size));
    }
    // The reader's position has the first page, and the writers' the second. The data follows
    // twice, so that a record which wraps around is contiguous.
    const int page_size = getpagesize();
    ASSIGN_OR_RETURN(MemoryMapping writable, MemoryMapping::create(map.get_value(), page_size));
    ASSIGN_OR_RETURN(
        MemoryMapping readable,
        MemoryMapping::create(map.get_value(), page_size + 2 * std::size_t{options.size}, PROT_READ,
                              page_size));
    return std::make_unique<RingInput>(endpoint, options, state, std::move(map),
                                       std::move(writable), std::move(readable));
  }

  RingInput(const Endpoint& endpoint, const ReceiveRingOptions& options, ReceiveRingState& state,
            FileDescriptor map, MemoryMapping writable, MemoryMapping readable)
      : endpoint_(endpoint),
        options_(options),
        state_(state),
        map_(std::move(map)),
        writable_(std::move(writable)),
        readable_(std::move(readable)),
        data_(readable_.get_values<std::uint8_t>().last(2 * std::size_t{options.size})) {
    copies_.reserve(max_ring_batch_byte_count + max_ring_payload_size);
  }

  int get_descriptor() const override { return map_.get_value(); }

  void set_waiting(bool is_waiting) override {
    std::atomic_ref(state_.needs_wake_up).store(is_waiting ? 1 : 0);
  }

  void release_batch() override {
    std::atomic_ref(writable_.get_values<std::uint64_t>().front())
        .store(position_, std::memory_order_release);
  }

  ReceivedBatch receive_batch() override {
    release_batch();
    datagrams_.clear();
    copies_.clear();
    const std::uint64_t drop_count = load_value(state_.drop_count);
    options_.drops->count_drop(DropReason::receive_buffer_full,
                               drop_count - std::exchange(drop_count_, drop_count));
    const std::uint64_t excess_count = load_value(state_.excess_drop_count);
    options_.drops->count_drop(DropReason::above_fair_share,
                               excess_count - std::exchange(excess_drop_count_, excess_count));

    const std::uint64_t end_position = load_value(readable_.get_values<std::uint64_t>().front());
    const TimePoint read_time = Clock::now();
    std::size_t byte_count = 0;
    while (position_ < end_position && byte_count < max_ring_batch_byte_count) {
      std::uint8_t* entry = &data_[position_ & (options_.size - 1)];
      const std::uint32_t size = load_value(*reinterpret_cast<std::uint32_t*>(entry));
      if ((size & BPF_RINGBUF_BUSY_BIT) != 0) break;
      position_ += BPF_RINGBUF_HDR_SZ + size;
      byte_count += size;
      append_datagrams(*reinterpret_cast<ReceiveRingRecord*>(entry + BPF_RINGBUF_HDR_SZ),
                       read_time);
    }
    return {.datagrams = datagrams_,
            .is_full = byte_count >= max_ring_batch_byte_count,
            .read_time = read_time};
  }

 private:
  template <typename Value>
  static Value load_value(Value& value) {
    return std::atomic_ref(value).load(std::memory_order_acquire);
  }

  void append_datagrams(ReceiveRingRecord& record, TimePoint read_time) {
    MutableByteSpan payload(reinterpret_cast<std::uint8_t*>(&record + 1), record.payload_size);
    if (!has_steered_header(payload)) {
      payload = {copies_.insert(copies_.end(), payload.begin(), payload.end()), payload.size()};
    }
    const auto* source = reinterpret_cast<const std::uint8_t*>(record.source_address);
    split_aggregate({.source = {endpoint_.address.is_ipv4() ? IpAddress::read_ipv4(source)
                                                            : IpAddress::read_ipv6(source),
                                record.source_port},
                     .destination = endpoint_,
                     .payload = payload,
                     .queue_delay = read_time - TimePoint(Duration(record.receive_nanoseconds)),
                     .segment_size = record.segment_size},
                    /*keeps_steered_aggregates=*/true, datagrams_);
  }

  Endpoint endpoint_;
  ReceiveRingOptions options_;
  ReceiveRingState& state_;
  FileDescriptor map_;
  MemoryMapping writable_;
  MemoryMapping readable_;
  MutableByteSpan data_;
  std::uint64_t position_ = 0;  // The end of the latest batch.
  std::uint64_t drop_count_ = 0;
  std::uint64_t excess_drop_count_ = 0;
  Bytes copies_;  // Writable copies of the payloads that are not steered. It never reallocates.
  std::vector<ReceivedDatagram> datagrams_;
};

// One call, because each waits for the running programs of the whole machine.
Expected<void> register_rings(int ring_map, std::vector<int> descriptors) {
  std::vector<std::uint32_t> indexes(descriptors.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  auto count = static_cast<std::uint32_t>(indexes.size());
  if (bpf_map_update_batch(ring_map, indexes.data(), descriptors.data(), &count, nullptr) != 0) {
    return make_system_error("register the receive rings");
  }
  return {};
}

}  // namespace

Expected<ReceiveRings> ReceiveRings::open(const IpAddress& address,
                                          std::span<const ReceiveRingOptions> rings) {
  IPSECGW_CHECK(rings.size() <= max_receive_ring_count, "rings has {} elements", rings.size());
  ASSIGN_OR_RETURN(
      BpfObject object,
      BpfObject::open({receive_rings_object, receive_rings_object_size}, "the receive program"));
  RETURN_IF_ERROR(object.load_programs());
  ASSIGN_OR_RETURN(MemoryMapping mapping, object.map_array("ring_directory"));
  ReceiveRings result(std::move(mapping));
  ReceiveRingDirectory& directory = result.directory_.get_values<ReceiveRingDirectory>().front();
  std::memcpy(directory.address, address.get_bytes().data(), address.get_bytes().size());

  std::vector<int> descriptors;
  for (const ReceiveRingOptions& ring : rings) {
    ASSIGN_OR_RETURN(
        result.inputs_[ring.port],
        RingInput::open({address, ring.port}, ring, directory.states[descriptors.size()]));
    descriptors.push_back(result.get_input(ring.port).get_descriptor());
    directory.ring_numbers[ring.port] = static_cast<std::uint16_t>(descriptors.size());
  }
  RETURN_IF_ERROR(register_rings(object.get_map_descriptor("rings"), std::move(descriptors)));

  ASSIGN_OR_RETURN(const std::string interface_name, find_interface_name(address));
  for (const std::string& name : std::set<std::string>{interface_name, "lo"}) {
    ASSIGN_OR_RETURN(FileDescriptor attachment,
                     object.attach_tc_ingress("ipsecgw_receive", name, ProgramPosition::last));
    result.attachments_.push_back(std::move(attachment));
  }
  return result;
}

}  // namespace ipsecgw
