#include "control_plane/scheduler/testing/regional_harness.h"

#include <ctime>

#include "shared/common/proto_conversion.h"

namespace ipsecgw {
namespace {

constexpr std::uint32_t tunnel_count = 150'000;
constexpr std::uint32_t acme_tunnel_count = 35'000;
constexpr std::uint32_t other_tenant_count = 23'000;
constexpr std::uint32_t user_count = 250'000;
constexpr std::uint32_t acme_user_count = 100'000;
constexpr std::uint32_t other_endpoint_count = 150;

std::string format_tenant(std::uint32_t number) { return fmt::format("tenant-{}", number); }

QualifiedName get_user_name(std::uint32_t number) {
  return {number < acme_user_count ? "acme" : format_tenant(number % other_endpoint_count),
          fmt::format("user-{}", number)};
}

proto::AdminRequest make_endpoint_creation(std::uint32_t number) {
  proto::AdminRequest request;
  proto::RemoteEndpointRecord& endpoint = *request.mutable_create_endpoint();
  endpoint.set_tenant(number == other_endpoint_count ? "acme" : format_tenant(number));
  endpoint.set_name("prod");
  *endpoint.add_address_pools() = to_proto(IpPrefix::parse("100.64.0.0/10").value());
  proto::Rate& rate = *endpoint.mutable_tunnel_template()->mutable_committed_rate();
  rate.set_bits_per_second(500'000);
  rate.set_packets_per_second(100);
  return request;
}

proto::AdminRequest make_user_creation(std::uint32_t number) {
  proto::AdminRequest request;
  proto::UserRecord& user = *request.mutable_create_user();
  user.set_tenant(get_user_name(number).tenant);
  user.set_name(get_user_name(number).name);
  user.add_networks("prod");
  user.set_max_sessions(4);
  return request;
}

}  // namespace

RegionalHarness& RegionalHarness::get_instance() {
  static auto* const harness = new RegionalHarness;
  return *harness;
}

RegionalHarness::RegionalHarness() {
  add_nodes(node_count, {.capacity = {5'000'000'000, 2'000'000}, .worker_count = 2});
  run_many_requests(other_tenant_count,
                    [](auto number) { return make_create_tenant(format_tenant(number)); });
  run_many_requests(other_tenant_count, [](auto number) {
    return make_create_network({format_tenant(number), "prod"}, number + 2);
  });
  run_many_requests(tunnel_count, [](auto number) {
    return make_create_tunnel(
        {.number = number,
         .network = {
             number < acme_tunnel_count ? "acme" : format_tenant(number % other_tenant_count),
             "prod"}});
  });
  next_tunnel_number = tunnel_count;
  run_many_requests(other_endpoint_count + 1, make_endpoint_creation);
  run_many_requests(user_count, make_user_creation);
  run_many_requests(user_count, [this](auto number) { return make_sign_in(number); });
  loop.run_for(1s);
}

void RegionalHarness::run_many_requests(
    std::uint32_t count, absl::FunctionRef<proto::AdminRequest(std::uint32_t)> make_request) {
  constexpr std::uint32_t max_batch_size = 1000;
  for (std::uint32_t number = 0; number < count;) {
    std::vector<proto::AdminRequest> requests(std::min(max_batch_size, count - number));
    for (proto::AdminRequest& request : requests) request = make_request(number++);
    for (const Expected<void>& outcome : run_requests(requests))
      IPSECGW_CHECK(outcome.has_value(), "a request failed: {}", format_outcome(outcome));
  }
}

proto::AdminRequest RegionalHarness::make_next_sign_in() {
  return assign_request_id(
      make_sign_in(static_cast<std::uint32_t>(sign_in_count_ % acme_user_count)));
}

proto::AdminRequest RegionalHarness::make_sign_in(std::uint32_t user_number) {
  proto::AdminRequest request;
  proto::OpenSessionRequest& opening = *request.mutable_open_session();
  opening.set_tenant(get_user_name(user_number).tenant);
  opening.set_endpoint("prod");
  opening.set_sa_init_revision(state.get_revision());
  opening.mutable_session()->set_user(get_user_name(user_number).name);
  opening.mutable_session()->set_sign_in_id(random.generate_integer<std::uint64_t>());
  *opening.mutable_handshake()->mutable_datagram()->mutable_peer() =
      to_proto(Endpoint::parse("203.0.113.9:4500").value());
  opening.add_requested_addresses(to_proto(IpAddress::parse("0.0.0.0").value()));
  ++sign_in_count_;
  return request;
}

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace ipsecgw
