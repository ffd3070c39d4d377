#include "shared/common/process_monitor.h"

#include <CivetServer.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <systemd/sd-daemon.h>

#include "shared/common/blocking_call.h"

namespace ipsecgw {
namespace {

// Health checks read the metrics too, and must not wait for a slow scraper.
constexpr int server_thread_count = 4;
constexpr int notifications_per_watchdog_timeout = 4;

prometheus::MetricFamily to_metric_family(const Metric& metric) {
  const bool is_counter = metric.type == MetricType::counter;
  prometheus::MetricFamily family{
      .name = metric.name,
      .help = metric.help,
      .type = is_counter ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge};
  for (const MetricSample& sample : metric.samples) {
    prometheus::ClientMetric& output = family.metric.emplace_back();
    for (const auto& [name, value] : sample.labels) output.label.push_back({name, value});
    (is_counter ? output.counter.value : output.gauge.value) = sample.value;
  }
  return family;
}

void send_response(mg_connection* connection, const char* status, const std::string& body) {
  const std::string response = fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "Content-Length: {}\r\nConnection: close\r\n\r\n{}",
      status, body.size(), body);
  mg_write(connection, response.data(), response.size());
}

class ProcessMonitor final : public CivetHandler {
 public:
  ProcessMonitor(EventLoop& loop, ProcessProbes probes)
      : loop_(loop), probes_(std::move(probes)), watchdog_timer_(loop) {
    std::uint64_t timeout_microseconds = 0;
    if (sd_watchdog_enabled(/*unset_environment=*/0, &timeout_microseconds) <= 0) return;
    watchdog_timer_.start_periodic(
        std::chrono::microseconds(timeout_microseconds) / notifications_per_watchdog_timeout,
        [this] { run_after_threads([] { sd_notify(/*unset_environment=*/0, "WATCHDOG=1"); }); });
  }

  Expected<void> start_server(const Endpoint& endpoint) {
    try {
      server_.emplace(std::vector<std::string>{"listening_ports", endpoint.to_string(),
                                               "num_threads", std::to_string(server_thread_count)});
    } catch (const CivetException& exception) {
      return make_error(ErrorCode::unavailable, "cannot serve metrics on {}: {}",
                        endpoint.to_string(), exception.what());
    }
    for (const char* path : {"/metrics", "/healthz", "/readyz"}) server_->addHandler(path, this);
    return {};
  }

 private:
  using CivetHandler::handleGet;

  bool handleGet(CivetServer* /*server*/, mg_connection* connection) override {
    const std::string_view path = mg_get_request_info(connection)->local_uri;
    if (path.starts_with("/metrics")) {
      send_response(connection, "200 OK", format_metrics());
    } else if (const auto problem = find_problem(path.starts_with("/readyz")); problem.empty()) {
      send_response(connection, "200 OK", "ok\n");
    } else {
      send_response(connection, "503 Service Unavailable", problem + '\n');
    }
    return true;
  }

  [[nodiscard]] std::string format_metrics() const {
    std::vector<prometheus::MetricFamily> families;
    for (const Metric& metric : probes_.collect_metrics()) {
      families.push_back(to_metric_family(metric));
    }
    return prometheus::TextSerializer().Serialize(families);
  }

  [[nodiscard]] std::string find_problem(bool checks_readiness) const {
    std::optional problem = call_on_loop<std::string>(loop_, [this](const CheckCallback& callback) {
      run_after_threads([callback] { callback(""); });
    });
    if (problem && checks_readiness)
      problem = call_on_loop<std::string>(loop_, probes_.check_readiness);
    return problem.value_or("the check timed out");
  }

  // task runs on whichever thread is last.
  void run_after_threads(const Task& task) const {
    const auto pending_count =
        std::make_shared<std::atomic<std::size_t>>(probes_.threads.size() + 1);
    const Task report_progress = [pending_count, task] {
      if (--*pending_count == 0) task();
    };
    for (const auto& post_task : probes_.threads) post_task(report_progress);
    report_progress();
  }

  EventLoop& loop_;
  const ProcessProbes probes_;
  Timer watchdog_timer_;
  std::optional<CivetServer> server_;
};

}  // namespace

Expected<std::shared_ptr<void>> start_process_monitor(EventLoop& loop,
                                                      const std::optional<Endpoint>& endpoint,
                                                      ProcessProbes probes) {
  auto monitor = std::make_shared<ProcessMonitor>(loop, std::move(probes));
  if (endpoint) RETURN_IF_ERROR(monitor->start_server(*endpoint));
  return std::shared_ptr<void>(std::move(monitor));
}

}  // namespace ipsecgw
