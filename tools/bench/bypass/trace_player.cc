#include "bench/bypass/trace_player.h"

#include <ctime>
#include <nlohmann/json.hpp>

namespace ipsecgw::bench {
namespace {

// The measurement window, as shares of the sent packets. It omits the warm-up and the drain.
constexpr double window_begin_share = 0.1;
constexpr double window_end_share = 0.97;
constexpr Duration tick_interval = 1ms;
// A playback ends when all packets have arrived, or when none has for this long.
constexpr Duration arrival_timeout = 1s;
constexpr Duration send_timeout = 10s;
// For duplicates that follow the last packet.
constexpr Duration late_arrival_time = 20ms;

struct ClockSample {
  TimePoint time;
  Duration starved_time{};
  std::vector<Duration> cpu_times;  // In the order of Request::pids.
};

Expected<ClockSample> sample_clocks(const Playback& playback, std::span<const pid_t> pids) {
  ClockSample sample{Clock::now(), playback.starved_time};
  for (const pid_t pid : pids) {
    clockid_t clock{};
    timespec time{};
    if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) {
      return make_error(ErrorCode::unavailable, "the gateway's process {} has exited", pid);
    }
    sample.cpu_times.push_back(time.tv_sec * 1s + time.tv_nsec * 1ns);
  }
  return sample;
}

// Returns the samples at the begin and the end of the window, when the playback has ended.
Expected<std::vector<ClockSample>> observe_playback(const Playback& playback,
                                                    const TracePlayer::Request& request) {
  const auto& [inbound, outbound] = playback.streams;
  const std::size_t packet_count =
      inbound.trace->get_frames().size() + outbound.trace->get_frames().size();
  std::vector<ClockSample> samples;
  const TimePoint start_time = Clock::now();
  TimePoint progress_time = start_time;
  for (std::size_t previous_count = 0;; std::this_thread::sleep_for(tick_interval)) {
    const std::size_t sent_count = inbound.sent_count + outbound.sent_count;
    const std::size_t captured_count = inbound.captured_count + outbound.captured_count;
    const double share = samples.empty() ? window_begin_share : window_end_share;
    if (samples.size() < 2 &&
        static_cast<double>(sent_count) >= share * static_cast<double>(packet_count)) {
      ASSIGN_OR_RETURN(samples.emplace_back(), sample_clocks(playback, request.pids));
      continue;
    }
    const TimePoint time = Clock::now();
    const std::size_t count = sent_count + captured_count;
    if (std::exchange(previous_count, count) != count) progress_time = time;
    const Duration idle_time = time - progress_time;
    if (sent_count == packet_count &&
        idle_time > (captured_count >= packet_count ? late_arrival_time : arrival_timeout)) {
      return samples;
    }
    if (idle_time > send_timeout) {
      return make_error(ErrorCode::unavailable, "the gateway stopped after {} of {} packets",
                        sent_count, packet_count);
    }
    request.handle_tick(time - start_time);
  }
}

void tamper_with_capture(FrameLog& capture) {
  capture.remove_last_frames(capture.get_frames().size() / 1000);
  if (capture.get_frames().size() < 2) return;
  capture.add_frame(capture.get_frames().front(), Clock::now());
  capture.get_mutable_frame(1).back() ^= 1U;
}

std::vector<TracedTunnel> take_over_tunnels(load::Generator& generator,
                                            std::span<const peer::TunnelId> ids) {
  std::vector<std::optional<TracedTunnel>> copies(ids.size());
  generator.apply_command(ids, [&](peer::SimulatedTunnel& tunnel, TimePoint /*time*/) {
    const peer::EspEndpoint::ChildSa* const child = tunnel.get_sending_child();
    IPSECGW_CHECK(child != nullptr, "tunnel {} has no child SA", tunnel.get_id());
    copies[tunnel.get_id()].emplace(TracedTunnel{tunnel.get_config(), child->send_transform,
                                                 child->receive_transform, child->sent_count});
  });
  std::vector<TracedTunnel> tunnels;
  tunnels.reserve(ids.size());
  for (std::optional<TracedTunnel>& copy : copies) tunnels.push_back(std::move(copy.value()));
  return tunnels;
}

}  // namespace

TracePlayer::TracePlayer(EmulatedNetwork& network, load::Generator& generator,
                         std::span<const peer::TunnelId> ids, const TraceFormat& format,
                         std::size_t packet_count)
    : network_(network), tunnels_(take_over_tunnels(generator, ids)) {
  checker::PerDirection<double> rates;
  for (const TracedTunnel& tunnel : tunnels_) {
    rates.inbound += tunnel.config.packets_per_second.inbound;
    rates.outbound += tunnel.config.packets_per_second.outbound;
  }
  visit_directions([&](checker::Direction direction) {
    const double share = rates[direction] / (rates.inbound + rates.outbound);
    traces_[direction] = std::make_unique<Trace>(
        tunnels_, format, direction, std::lround(share * static_cast<double>(packet_count)));
  });
}

void TracePlayer::visit_directions(const std::function<void(checker::Direction)>& function) {
  const std::jthread thread(function, checker::Direction::inbound);
  function(checker::Direction::outbound);
}

Expected<nlohmann::json> TracePlayer::run_trial(const Request& request) {
  Playback playback;
  visit_directions([&](checker::Direction direction) {
    Trace& trace = *traces_[direction];
    trace.generate_frames(request.seed);
    playback.streams[direction].trace = &trace.get_frames();
    playback.streams[direction].capture = &trace.get_capture();
  });
  request.report_phase("playing");
  network_.start_playback(playback);
  const Expected<std::vector<ClockSample>> samples = observe_playback(playback, request);
  network_.stop_playback();
  if (!samples) return make_unexpected(samples.error());
  request.report_phase("verifying");

  const ClockSample& begin = samples->front();
  const ClockSample& end = samples->back();
  checker::PerDirection<TraceFindings> results;
  visit_directions([&](checker::Direction direction) {
    if (request.tampers_with_capture) tamper_with_capture(traces_[direction]->get_capture());
    results[direction] = traces_[direction]->verify_capture({begin.time, end.time});
  });
  TraceFindings findings = results.inbound;
  findings.merge(results.outbound);
  std::vector<double> cpu_seconds;
  cpu_seconds.reserve(request.pids.size());
  for (std::size_t index = 0; index < request.pids.size(); ++index) {
    cpu_seconds.push_back(to_seconds(end.cpu_times[index] - begin.cpu_times[index]));
  }
  const auto get_delay = [&](double quantile) {
    return findings.delays.get_quantile(quantile).value_or(0us).count();
  };
  return nlohmann::json{{"window_seconds", to_seconds(end.time - begin.time)},
                        {"starved_seconds", to_seconds(end.starved_time - begin.starved_time)},
                        {"cpu_seconds", cpu_seconds},
                        {"arrived_packet_count", findings.delivered_in_window_count},
                        {"sent_packet_count", findings.sent_count},
                        {"lost_packet_count", findings.sent_count - findings.delivered_count},
                        {"duplicate_delivery_count", findings.duplicate_delivery_count},
                        {"sequence_reuse_count", findings.sequence_reuse_count},
                        {"misdelivery_count", findings.misdelivery_count},
                        {"starved_tunnel_count", findings.starved_tunnel_count},
                        {"p50_delay_us", get_delay(0.5)},
                        {"p99_delay_us", get_delay(0.99)}};
}

}  // namespace ipsecgw::bench
