#include "load/report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace ipsecgw::load {
namespace {

// Starts from a run that is exactly at every limit.
class ReportTest : public testing::Test {
 protected:
  ReportTest() {
    record_.measurement_duration = 10s;
    record_.measured_cpu_times = {{"node", 1500ms}, {"store", 500ms}};
    record_.generator.statistics = {.planned_packet_count = 1000, .skipped_packet_count = 10};
    findings_.measured_offered = {1'000'000, 500'000'000};
    findings_.delivered = findings_.measured_delivered = {999'900, 499'950'000};
    findings_.measured_delays.add_sample(1999us);
  }

  nlohmann::json make_report() {
    return nlohmann::json::parse(Report(scenario_, record_, time_limits_).format_json());
  }

  void expect_outcome(bool is_valid, bool has_passed, bool has_efficiency) {
    const nlohmann::json report = make_report();
    EXPECT_EQ(report.at("is_valid"), is_valid);
    EXPECT_EQ(report.at("has_passed"), has_passed);
    EXPECT_EQ(report.at("packets_per_cpu_second").is_number(), has_efficiency);
  }

  scenario::Scenario scenario_;
  RunRecord record_;
  checker::TimeLimits time_limits_ = checker::TimeLimits::enforced;
  checker::Findings& findings_ = record_.generator.findings;
};

TEST_F(ReportTest, ComputesSpeedFromMeasurementWindowAndAllRoles) {
  const nlohmann::json report = make_report();
  EXPECT_EQ(report.at("has_passed"), true);
  EXPECT_EQ(report.at("packets_per_cpu_second"), 499'950);
  EXPECT_EQ(report.at("delivered_gbps"), 0.39996);
  EXPECT_EQ(report.at("loss_ratio"), 0.0001);
  EXPECT_EQ(report.at("max_outage_ms"), nullptr);
  EXPECT_TRUE(report.at("sequence_reuse_count").is_number_integer());
}

TEST_F(ReportTest, BoundsTheInterruptionOfEachFaultSeparately) {
  scenario_.events = {{.name = "second", .max_interruption = 0s}};
  record_.faults = {{.name = "first", .time = TimePoint(1s)},
                    {.name = "second", .time = TimePoint(9s)}};
  findings_.interruptions[TimePoint(1s)].add_sample(2s, 0);
  findings_.interruptions[TimePoint(9s)].add_sample(0s, 0);
  EXPECT_EQ(make_report().at("has_passed"), true);

  findings_.interruptions[TimePoint(9s)].add_sample(1ms, 0);
  EXPECT_EQ(make_report().at("has_passed"), false);
}

TEST_F(ReportTest, SlowGeneratorInvalidatesRun) {
  ++record_.generator.statistics.skipped_packet_count;
  expect_outcome(/*is_valid=*/false, /*has_passed=*/false, /*has_efficiency=*/false);
}

TEST_F(ReportTest, GeneratorDropInvalidatesRun) {
  record_.generator.dropped_packet_count = 1;
  expect_outcome(/*is_valid=*/false, /*has_passed=*/false, /*has_efficiency=*/false);
}

TEST_F(ReportTest, ErrorInvalidatesRun) {
  record_.errors = {"interrupted"};
  expect_outcome(/*is_valid=*/false, /*has_passed=*/false, /*has_efficiency=*/false);
}

TEST_F(ReportTest, RunWithoutDeliveriesIsInvalid) {
  findings_ = {};
  expect_outcome(/*is_valid=*/false, /*has_passed=*/false, /*has_efficiency=*/false);
}

TEST_F(ReportTest, ViolationFailsRun) {
  findings_.duplicate_deliveries.add_incident({});
  expect_outcome(/*is_valid=*/true, /*has_passed=*/false, /*has_efficiency=*/false);
}

TEST_F(ReportTest, LossDisqualifiesEfficiency) {
  --findings_.measured_delivered.packet_count;
  expect_outcome(/*is_valid=*/true, /*has_passed=*/true, /*has_efficiency=*/false);
}

TEST_F(ReportTest, DelayDisqualifiesEfficiency) {
  findings_.measured_delays.add_sample(2001us);
  expect_outcome(/*is_valid=*/true, /*has_passed=*/true, /*has_efficiency=*/false);
}

TEST_F(ReportTest, StarvationDisqualifiesEfficiency) {
  findings_.starved_tunnel_count = 1;
  expect_outcome(/*is_valid=*/true, /*has_passed=*/true, /*has_efficiency=*/false);
}

TEST_F(ReportTest, EachUnmetBoundIsFailure) {
  record_.move_count = 49;
  scenario_.minimums = {{"move_count", 49}, {"move_count", 50}};
  scenario_.maximums = {{"move_count", 49}, {"move_count", 48}, {"max_outage_ms", 300}};
  EXPECT_EQ(make_report().at("failures"),
            nlohmann::json({"move_count is 49, but the scenario's minimum is 50",
                            "move_count is 49, but the scenario's maximum is 48",
                            "max_outage_ms is null, but the scenario's maximum is 300"}));
}

TEST_F(ReportTest, UntimedRunIgnoresWhatDelayAloneCanViolate) {
  ++record_.generator.statistics.skipped_packet_count;
  findings_.max_outage.add_sample(3s, 0);
  findings_.min_move_throughput_ratio.add_sample(0.89, 0);
  scenario_.minimums = {{"delivered_gbps", 1}, {"delivered_packets_per_second", 1e6}};
  scenario_.maximums = {{"max_outage_ms", 1}, {"p99_delay_us", 1}};
  EXPECT_EQ(make_report().at("failures").size(), 7U);

  time_limits_ = checker::TimeLimits::ignored;
  expect_outcome(/*is_valid=*/true, /*has_passed=*/true, /*has_efficiency=*/false);
  EXPECT_EQ(make_report().at("is_timed"), false);
}

TEST_F(ReportTest, UntimedRunChecksSafetyLossAndOtherBounds) {
  time_limits_ = checker::TimeLimits::ignored;
  findings_.sequence_reuses.add_incident({});
  findings_.duplicate_deliveries.add_incident({});
  findings_.renegotiations.add_incident({});
  findings_.max_move_loss_ratio.add_sample(0.001, 0);
  findings_.min_committed_delivery_ratio.add_sample(0.998, 0);
  findings_.misdeliveries.add_incident({});
  scenario_.minimums = {{"move_count", 1}, {"max_outage_ms", 1}};
  scenario_.maximums = {{"loss_ratio", 0}, {"delivered_gbps", 0.1}};
  EXPECT_EQ(make_report().at("failures").size(), 10U);
}

TEST_F(ReportTest, UntimedRunRequiresOverloadOnlyAtTheWholeRate) {
  time_limits_ = checker::TimeLimits::ignored;
  scenario_.minimums = {{"loss_ratio", 0.1}};
  EXPECT_EQ(make_report().at("has_passed"), false);

  ++record_.generator.statistics.skipped_packet_count;
  EXPECT_EQ(make_report().at("has_passed"), true);
}

}  // namespace
}  // namespace ipsecgw::load
