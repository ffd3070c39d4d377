#include "data_plane/packet_io/link/link_port.h"

#include "data_plane/packet_io/link/link_reader.h"
#include "data_plane/packet_io/link/link_writer.h"
#include "shared/packet/copy_bytes.h"
#include "shared/packet/rendezvous_hash.h"

namespace ipsecgw {

LinkMemberId make_link_member_id(const IncarnationId& frontend) {
  return LinkMemberId{hash_id(frontend, ~std::uint64_t{0})};  // No worker has this index.
}

LinkMemberId make_link_member_id(const WorkerId& worker) {
  return LinkMemberId{hash_id(worker.owner, worker.index)};
}

struct LinkPort::State {
  LinkWriter writer;
  LinkReader reader;
};

LinkPort::LinkPort(LinkMemberId local_id, std::size_t mtu, DatagramOutput& output,
                   DropCounters& drops)
    : state_(new State{{local_id, mtu, output}, {local_id, drops}}) {
  IPSECGW_CHECK(mtu >= min_link_mtu && mtu <= max_link_mtu, "mtu={} is outside [{}, {}]", mtu,
                min_link_mtu, max_link_mtu);
}

LinkPort::~LinkPort() = default;

void LinkPort::add_member(LinkMemberId member, const Endpoint& endpoint) {
  state_->writer.add_member(member, endpoint);
  state_->reader.add_member(member, endpoint);
}

void LinkPort::remove_member(LinkMemberId member) {
  state_->writer.remove_member(member);
  state_->reader.remove_member(member);
}

bool LinkPort::has_member(LinkMemberId member) const { return state_->writer.has_member(member); }

MutableByteSpan LinkPort::reserve_record(LinkMemberId recipient, const LinkRecord& record,
                                         std::size_t payload_size) {
  return state_->writer.reserve_record(recipient, record, payload_size);
}

void LinkPort::write_record(LinkMemberId recipient, const LinkRecord& record, ByteSpan payload) {
  copy_bytes(payload, reserve_record(recipient, record, payload.size()));
}

void LinkPort::flush_segments() { state_->writer.flush_segments(); }

std::span<const ReceivedRecord> LinkPort::read_segments(
    std::span<const ReceivedDatagram> datagrams) {
  return state_->reader.read_segments(datagrams);
}

LinkReader& LinkPort::get_reader() { return state_->reader; }

}  // namespace ipsecgw
