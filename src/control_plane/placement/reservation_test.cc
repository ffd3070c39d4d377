#include "control_plane/placement/reservation.h"

#include <gtest/gtest.h>

#include "control_plane/ike/encoding/algorithms.h"
#include "control_plane/placement/node_pool.h"
#include "proto/membership.pb.h"

namespace ipsecgw {
namespace {

WorkerReservation make_worker(double overcommit_ratio = 1) {
  proto::NodeDescriptor node;
  node.mutable_capacity()->set_bits_per_second(100);
  node.mutable_capacity()->set_packets_per_second(100);
  return {CapacityModel::from_node(node), overcommit_ratio};
}

template <typename Predicate>
bool is_largest_rate(const Rate& rate, Predicate has_capacity) {
  return has_capacity(rate) && !has_capacity(rate + Rate{1, 0}) && !has_capacity(rate + Rate{0, 1});
}

bool is_headroom(const WorkerReservation& worker, const Rate& headroom) {
  return is_largest_rate(headroom, [&](const Rate& rate) { return worker.has_capacity(rate); });
}

bool is_standby_headroom(const WorkerReservation& worker, FailureDomainIndex domain,
                         const Rate& headroom) {
  return is_largest_rate(
      headroom, [&](const Rate& rate) { return worker.has_standby_capacity(domain, rate); });
}

TEST(WorkerReservationTest, ReservesTheLargestStandbyOfEachDimension) {
  WorkerReservation worker = make_worker();
  worker.add_assigned({10, 10});
  worker.add_standby(1, {50, 5});
  worker.add_standby(2, {20, 40});

  EXPECT_TRUE(is_headroom(worker, {40, 50}));
  EXPECT_TRUE(is_standby_headroom(worker, 1, {40, 85}));
  EXPECT_TRUE(is_standby_headroom(worker, 3, {90, 90}));

  worker.remove_standby(1, {45, 5});
  EXPECT_TRUE(is_headroom(worker, {70, 50}));
}

TEST(WorkerReservationTest, DepartingTunnelsUseHeadroomButAreNoDeficit) {
  WorkerReservation worker = make_worker();
  worker.add_departing({80, 1});
  worker.add_standby(1, {80, 1});

  EXPECT_FALSE(worker.has_capacity({1, 1}));
  EXPECT_EQ(worker.get_deficit(), Rate{});

  worker.add_assigned({30, 1});
  EXPECT_EQ(worker.get_deficit().bits_per_second, 10);
}

TEST(WorkerReservationTest, TunnelIsChargedForTheCiphersThatItAllows) {
  proto::CostModel model;
  model.set_cpu_share(1);
  for (int number = 1; number <= proto::EspCipher_MAX; ++number) {
    proto::CipherCost& cost = *model.add_costs();
    cost.set_cipher(static_cast<proto::EspCipher>(number));
    cost.set_nanoseconds_per_packet(static_cast<float>(1000 * number));
  }
  proto::TunnelRecord tunnel;
  tunnel.mutable_committed_rate()->set_packets_per_second(5000);
  const Rate gcm = get_reserved_rate(tunnel);
  proto::AlgorithmPolicy& algorithms = *tunnel.mutable_esp_algorithms();
  algorithms.add_ciphers(static_cast<ike::TransformCode>(ike::Cipher::aes_128_cbc));
  const Rate cbc_sha512 = get_reserved_rate(tunnel);
  algorithms.add_hashes(static_cast<ike::TransformCode>(ike::Integrity::hmac_sha256));
  const Rate cbc_sha256 = get_reserved_rate(tunnel);

  const auto get_cpu_share = [&](const Rate& rate) {
    return rate.get_utilization(CapacityModel(model)) * committable_share;
  };
  EXPECT_NEAR(get_cpu_share(gcm), 0.02, 1e-9);
  EXPECT_NEAR(get_cpu_share(cbc_sha256), 0.05, 1e-9);
  EXPECT_NEAR(get_cpu_share(gcm + cbc_sha256 + cbc_sha512), 0.02 + 0.05 + 0.07, 1e-9);
  EXPECT_TRUE(gcm.fits_within(cbc_sha256));
  EXPECT_FALSE(cbc_sha512.fits_within(cbc_sha256));
}

TEST(WorkerReservationTest, PacketsAndBytesShareACalibratedWorker) {
  proto::CostModel model;
  model.set_cpu_share(1);
  model.add_costs()->set_nanoseconds_per_packet(1000);
  model.mutable_costs(0)->set_nanoseconds_per_byte(8);
  const WorkerReservation worker(CapacityModel(model), 1);
  const Rate bits{300'000'000, 0};  // Each takes 0.6 of the core, in two directions.
  const Rate packets{0, 300'000};

  EXPECT_TRUE(worker.has_capacity(bits));
  EXPECT_TRUE(worker.has_capacity(packets));
  EXPECT_FALSE(worker.has_capacity(bits + packets));
}

TEST(WorkerReservationTest, StandbysOfDifferentDomainsDoNotAddUpToADeficit) {
  proto::CostModel model;
  model.set_cpu_share(1);
  model.add_costs()->set_nanoseconds_per_packet(1000);
  model.mutable_costs(0)->set_nanoseconds_per_byte(8);
  WorkerReservation worker(CapacityModel(model), 1);
  worker.add_standby(1, {300'000'000, 0});
  ASSERT_TRUE(worker.has_standby_capacity(2, {0, 300'000}));

  worker.add_standby(2, {0, 300'000});

  EXPECT_EQ(worker.get_deficit(), Rate{});
  EXPECT_TRUE(worker.has_capacity({0, 100'000}));
  EXPECT_FALSE(worker.has_capacity({0, 120'000}));
}

TEST(WorkerReservationTest, OvercommitRaisesTheTotalButNotTheLargestTunnel) {
  WorkerReservation worker = make_worker(/*overcommit_ratio=*/2);
  EXPECT_TRUE(is_headroom(worker, {100, 100}));

  worker.add_assigned({150, 120});
  EXPECT_TRUE(is_headroom(worker, {50, 80}));
}

}  // namespace
}  // namespace ipsecgw
