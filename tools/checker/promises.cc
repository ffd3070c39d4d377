#include "checker/promises.h"

#include <fmt/core.h>

#include "checker/move_meter.h"
#include "checker/outage_meter.h"

namespace ipsecgw::checker {
namespace {

constexpr double move_loss_limit = 0.001;
constexpr double min_committed_delivery = 0.999;

Verdict get_verdict(bool is_exercised, bool is_violated) {
  if (is_violated) return Verdict::violated;
  return is_exercised ? Verdict::held : Verdict::not_exercised;
}

std::string format_percentage(const std::optional<double>& ratio) {
  return ratio ? fmt::format("{:.5g}%", 100 * *ratio) : "not measured";
}

PromiseResult evaluate_sequence_numbers(const Findings& findings) {
  const std::uint64_t packet_count = findings.offered.outbound.packet_count;
  const std::uint64_t reuse_count = findings.sequence_reuses.count;
  return {"P1", "No sequence number or IV is used twice under one key",
          get_verdict(packet_count > 0, reuse_count > 0),
          fmt::format("{} reused in {} outbound packets", reuse_count, packet_count)};
}

PromiseResult evaluate_duplicates(const Findings& findings) {
  const std::uint64_t packet_count = findings.delivered.packet_count;
  const std::uint64_t duplicate_count = findings.duplicate_deliveries.count;
  return {"P2", "No packet is delivered twice, and replays are rejected",
          get_verdict(packet_count > 0, duplicate_count > 0),
          fmt::format("{} duplicates in {} delivered packets, with {} replays injected",
                      duplicate_count, packet_count, findings.replayed_packet_count)};
}

PromiseResult evaluate_failover(const Findings& findings, TimeLimits time_limits) {
  const std::optional<Duration>& outage = findings.max_outage.value;
  const bool is_slow = time_limits == TimeLimits::enforced && outage >= outage_limit;
  const bool is_violated =
      is_slow || findings.renegotiations.count > 0 || findings.unreachable_tunnels.count > 0;
  return {"P3", "A tunnel resumes within 3 s of a fault, without renegotiating",
          get_verdict(outage.has_value(), is_violated),
          fmt::format(
              "{}, {} renegotiations, {} tunnels unreachable at the end",
              outage ? fmt::format("worst outage {:.0f} ms", to_milliseconds(*outage)) : "no fault",
              findings.renegotiations.count, findings.unreachable_tunnels.count)};
}

PromiseResult evaluate_moves(const Findings& findings, TimeLimits time_limits) {
  const std::optional<double>& loss = findings.max_move_loss_ratio.value;
  const std::optional<double>& throughput = findings.min_move_throughput_ratio.value;
  const bool is_slow =
      time_limits == TimeLimits::enforced && throughput.value_or(1) < min_move_throughput;
  return {"P4", "A planned move loses under 0.1% and keeps throughput within 10%",
          get_verdict(loss.has_value(), loss >= move_loss_limit || is_slow),
          fmt::format("worst loss {}, worst throughput in 100 ms {}", format_percentage(loss),
                      format_percentage(throughput))};
}

PromiseResult evaluate_commitments(const Findings& findings) {
  std::optional<double> delivery = findings.min_committed_delivery_ratio.value;
  if (const std::optional<double> ratio = findings.compute_min_tenant_delivery_ratio()) {
    delivery = std::min(delivery.value_or(1), *ratio);
  }
  return {"P5", "An admitted tunnel gets its committed rate",
          get_verdict(delivery.has_value(), delivery.value_or(1) < min_committed_delivery),
          fmt::format("worst delivery within a commitment {}", format_percentage(delivery))};
}

PromiseResult evaluate_isolation(const Findings& findings) {
  const std::uint64_t packet_count = findings.delivered.packet_count;
  const std::uint64_t misdelivery_count = findings.misdeliveries.count;
  return {"P6", "No packet is altered or reaches another tenant",
          get_verdict(packet_count > 0, misdelivery_count > 0),
          fmt::format("{} misdelivered, {} verified", misdelivery_count, packet_count)};
}

}  // namespace

std::vector<PromiseResult> evaluate_promises(const Findings& findings, TimeLimits time_limits) {
  return {evaluate_sequence_numbers(findings),      evaluate_duplicates(findings),
          evaluate_failover(findings, time_limits), evaluate_moves(findings, time_limits),
          evaluate_commitments(findings),           evaluate_isolation(findings)};
}

}  // namespace ipsecgw::checker
