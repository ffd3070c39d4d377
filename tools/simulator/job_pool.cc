#include "simulator/job_pool.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <list>
#include <nlohmann/json.hpp>

#include "shared/common/file_descriptor.h"

namespace ipsecgw::simulator {
namespace {

constexpr std::size_t max_result_size = 16'384;

std::string serialize_result(const RunResult& result) {
  return nlohmann::json::array(
             {result.violation, result.trace_hash, result.event_counts, result.max_outage.count()})
      .dump();
}

RunResult parse_result(std::string_view text) {
  const auto fields = nlohmann::json::parse(text);
  return {fields[0], fields[1], fields[2], Duration(fields[3].get<Duration::rep>())};
}

[[noreturn]] void serve_jobs(int socket, const Job& job) {
  std::uint64_t job_index = 0;
  while (recv(socket, &job_index, sizeof(job_index), 0) > 0) {
    const std::string result = serialize_result(job(job_index));
    send(socket, result.data(), result.size(), 0);
  }
  _exit(0);
}

// A child process that runs one job at a time.
class JobProcess {
 public:
  JobProcess() = default;
  JobProcess(const JobProcess&) = delete;
  JobProcess& operator=(const JobProcess&) = delete;
  ~JobProcess() {
    if (socket_) stop_child();
  }

  [[nodiscard]] int get_descriptor() const { return socket_->get_value(); }
  [[nodiscard]] std::uint64_t get_job_index() const { return job_index_; }

  [[nodiscard]] Expected<void> start_job(const Job& job, std::uint64_t job_index) {
    if (!socket_) RETURN_IF_ERROR(start_child(job));
    job_index_ = job_index;
    // If the child has died, receive_result() reports it.
    send(get_descriptor(), &job_index, sizeof(job_index), MSG_NOSIGNAL);
    return {};
  }

  [[nodiscard]] RunResult receive_result() {
    std::array<char, max_result_size> buffer{};
    const ssize_t size = recv(get_descriptor(), buffer.data(), buffer.size(), 0);
    if (size > 0) return parse_result({buffer.data(), static_cast<std::size_t>(size)});
    const int status = stop_child();
    return {.violation =
                WIFSIGNALED(status)
                    ? fmt::format("the process ended with signal {}", WTERMSIG(status))
                    : fmt::format("the process ended with status {}", WEXITSTATUS(status))};
  }

 private:
  Expected<void> start_child(const Job& job) {
    std::array<int, 2> sockets{};
    if (socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()) != 0)
      return make_system_error("create a socket pair");
    FileDescriptor parent_socket(sockets[0]);
    const FileDescriptor child_socket(sockets[1]);
    process_id_ = fork();
    if (process_id_ < 0) return make_system_error("fork");
    if (process_id_ == 0) {
      close(parent_socket.get_value());
      serve_jobs(child_socket.get_value(), job);
    }
    socket_.emplace(std::move(parent_socket));
    return {};
  }

  // Returns the wait status.
  int stop_child() {
    // Closing would not be enough, because later children have inherited the socket.
    shutdown(get_descriptor(), SHUT_RDWR);
    socket_.reset();
    int status = 0;
    waitpid(process_id_, &status, 0);
    return status;
  }

  std::optional<FileDescriptor> socket_;
  pid_t process_id_ = 0;
  std::uint64_t job_index_ = 0;
};

std::list<JobProcess>::iterator wait_for_result(std::list<JobProcess>& processes) {
  std::vector<pollfd> descriptors;
  descriptors.reserve(processes.size());
  for (const JobProcess& process : processes)
    descriptors.push_back({.fd = process.get_descriptor(), .events = POLLIN});
  TEMP_FAILURE_RETRY(poll(descriptors.data(), descriptors.size(), /*timeout=*/-1));
  const auto ready = std::ranges::max_element(descriptors, {}, &pollfd::revents);
  return std::next(processes.begin(), ready - descriptors.begin());
}

}  // namespace

Expected<void> run_jobs(std::uint64_t job_count, std::size_t process_count, const Job& job,
                        const ResultHandler& handle_result) {
  std::list<JobProcess> processes(std::min<std::uint64_t>(process_count, job_count));
  std::uint64_t next_index = 0;
  for (JobProcess& process : processes) RETURN_IF_ERROR(process.start_job(job, next_index++));
  while (!processes.empty()) {
    const auto process = wait_for_result(processes);
    if (!handle_result(process->get_job_index(), process->receive_result())) next_index = job_count;
    if (next_index == job_count) {
      processes.erase(process);
    } else {
      RETURN_IF_ERROR(process->start_job(job, next_index++));
    }
  }
  return {};
}

}  // namespace ipsecgw::simulator
