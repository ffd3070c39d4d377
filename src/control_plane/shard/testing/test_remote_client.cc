#include "control_plane/shard/testing/test_remote_client.h"

#include "control_plane/ike/message.h"

namespace ipsecgw {

TestRemoteClient::TestRemoteClient(ShardCluster& cluster, std::string user_name)
    : cluster_(cluster), user_name_(std::move(user_name)), link_(&cluster.add_paused_peer()) {
  timer_.start_periodic(20ms, [this] { poll_link(); });
}

void TestRemoteClient::start_sign_in(const IpAddress& requested_address) {
  const bool is_initial_contact = ike_sas_.empty();
  ike::PasswordClient& sa = ike_sas_.emplace_back(
      cluster_.observer.random.generate_integer<std::uint64_t>(), user_name_, "correct");
  sa.request_address(requested_address);
  if (is_initial_contact) sa.first_request.notifies.push_back({ike::NotifyType::initial_contact});
  send_request(sa.make_sa_init_request(get_path()));
}

void TestRemoteClient::sign_out() {
  send_request(
      ike_sas_.back().encrypt_request({.deletes_ike_sa = true}, ike::ExchangeType::informational));
  restart_daemon();
}

void TestRemoteClient::restart_daemon() {
  ike_sas_.clear();
  request_.reset();
  is_offline = false;
}

void TestRemoteClient::share_nat_with(const TestRemoteClient& other) {
  link_ = other.link_;
  read_count_ = other.read_count_;
  port = other.port + 1;
}

TestRemoteClient::State TestRemoteClient::get_state() const {
  if (request_) return State::signing_in;
  if (ike_sas_.back().is_deleted) return State::deleted;
  return ike_sas_.back().is_established() ? State::connected : State::refused;
}

ike::IkeSpi TestRemoteClient::get_responder_spi() const {
  return ike_sas_.back().get_keys().responder_spi;
}

void TestRemoteClient::poll_link() {
  for (; read_count_ < link_->received_datagrams.size(); ++read_count_) {
    const ike::Datagram& datagram = link_->received_datagrams[read_count_];
    if (!is_offline && datagram.path.local.port == port) handle_message(datagram.payload);
  }
  if (request_ && retransmission_time_ <= cluster_.loop.get_time()) send_request(request_);
}

void TestRemoteClient::handle_message(const Bytes& message) {
  const ike::Header header = ike::parse_header(message).value();
  if (header.is_response) {
    if (!request_) return;
    const ike::Header request = ike::parse_header(*request_).value();
    if (header.initiator_spi == request.initiator_spi && header.message_id == request.message_id) {
      send_request(ike_sas_.back().handle_response(message));
    }
  } else if (lost_request_count > 0) {
    --lost_request_count;
  } else {
    for (ike::PasswordClient& sa : ike_sas_) {
      if (const auto response = sa.answer_request(message)) {
        cluster_.send_from_peer({get_path(), *response});
      }
    }
  }
}

void TestRemoteClient::send_request(std::optional<Bytes> request) {
  request_ = std::move(request);
  retransmission_time_ = cluster_.loop.get_time() + retransmission_interval;
  if (request_ && !is_offline) cluster_.send_from_peer({get_path(), *request_});
}

ike::Path TestRemoteClient::get_path() const {
  return {{link_->address, port}, Endpoint::parse("192.0.2.1:4500").value(), true};
}

}  // namespace ipsecgw
