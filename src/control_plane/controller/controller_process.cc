#include "control_plane/controller/controller_process.h"

#include <algorithm>
#include <thread>

#include "control_plane/controller/cluster_bootstrap.h"
#include "control_plane/controller/controller.h"
#include "control_plane/controller/frontend_journal.h"
#include "control_plane/controller/gateway_authority_creator.h"
#include "control_plane/controller/huge_page_heap.h"
#include "control_plane/controller/mirror_transfer.h"
#include "control_plane/controller/removal_watcher.h"
#include "control_plane/controller/space_repair_finisher.h"
#include "control_plane/controller/store_migrator.h"
#include "control_plane/controller/tie_breaker_socket.h"
#include "control_plane/store/cluster_record.h"
#include "control_plane/store/etcd_store.h"
#include "control_plane/store/generation_survey.h"
#include "control_plane/store/store_settings.h"
#include "shared/common/asio_event_loop.h"
#include "shared/common/blocking_call.h"
#include "shared/common/field_reader.h"
#include "shared/common/file.h"
#include "shared/common/liveness_timings.h"
#include "shared/common/log.h"
#include "shared/common/process.h"
#include "shared/common/proto_conversion.h"
#include "shared/common/restart_state.h"
#include "shared/crypto/master_key_file.h"
#include "shared/rpc/grpc_transport.h"
#include "shared/server/process_monitor.h"

namespace ipsecgw {
namespace {

constexpr unsigned max_key_exchange_thread_count = 4;
// A controller that has not loaded the store by then also asks the others for their mirror.
constexpr Duration mirror_request_delay = 1s;

ProvisionerCommands read_provisioner(FieldReader& reader) {
  return {reader.read_list("start_command", parse_string),
          reader.read_list("stop_command", parse_string)};
}

// The store has the addresses of every role but these two.
PeerAddressRules read_peer_address_rules(FieldReader& reader, const ControllerConfig& config) {
  PeerAddressRules rules{reader.read_optional_list("allowed_peer_prefixes", IpPrefix::parse),
                         reader.read_optional_list("denied_peer_prefixes", IpPrefix::parse)};
  for (const auto* endpoints : {&config.member.controllers, &config.store_endpoints}) {
    for (const auto& [address, port] : *endpoints) {
      rules.denied_prefixes.push_back(
          {address, static_cast<std::uint8_t>(address.get_bit_count())});
    }
  }
  return rules;
}

class ControllerProcess {
 public:
  ControllerProcess(const ControllerConfig& config, const ServiceFactory& start_service)
      : config_(config),
        start_service_(start_service),
        loop_(
            std::clamp(std::thread::hardware_concurrency() / 2, 1U, max_key_exchange_thread_count)),
        master_key_(config.master_key),
        store_(
            create_etcd_store(loop_, random_,
                              {config.store_endpoints, config.store_tls, config.member.name,
                               [this] { restart_controller("the store was replaced"); },
                               [this] { return reported_revision_; }, config.store_generation})) {}

  Expected<void> run_until_signal() {
    ASSIGN_OR_RETURN(const std::string saved_report, take_restart_state());
    if (proto::GenerationReport report; report.ParseFromString(saved_report)) {
      store_->record_generation_report(report);
      has_earlier_incarnation_ = report.store_id() != 0;
    }
    ClusterBootstrap bootstrap(
        loop_, random_, *store_, state_, master_key_,
        [&](const auto& generation) {
          status_ =
              generation.and_then(std::bind_front(&ControllerProcess::start_controller, this));
          if (!status_) loop_.stop();
        },
        [this] { restart_controller("the store has a new cluster generation"); },
        [&] {
          migrator_.emplace(loop_, config_, [&](const Expected<void>& result) {
            if (result) restart_controller("the store is migrated");
            status_ = result;
            loop_.stop();
          });
        });
    ASSIGN_OR_RETURN(
        const auto monitor,
        start_process_monitor(loop_, config_.member.metrics_endpoint,
                              {[this] { return collect_metrics(); },
                               std::bind_front(&ControllerProcess::check_readiness, this)}));
    // After a restart of its own, the others may be in the history that this controller has left.
    if (!has_earlier_incarnation_) {
      mirror_timer_.start_once(mirror_request_delay, [this] { request_mirror(); });
    }
    loop_.run_until_signal();
    return status_;
  }

 private:
  void restart_controller(std::string_view reason) const {
    const Expected<void> status =
        save_restart_state(store_->make_generation_report().SerializeAsString());
    if (!status) log_error("the store's generations are forgotten: {}", status.error().message);
    restart_process(reason);
  }

  // The transport only connects, and has an incarnation that takes no role.
  void request_mirror() {
    if (state_.get_revision() != 0 || migrator_) return;
    const auto reports = std::make_shared<std::map<IncarnationId, proto::GenerationReport>>();
    const auto record_report = [this, reports](const proto::Hello& hello) {
      store_->record_generation_report(hello.generations());
      (*reports)[to_incarnation_id(hello.incarnation())] = hello.generations();
    };
    mirror_transport_ =
        create_grpc_transport(loop_, {.role = Role::controller,
                                      .incarnation = IncarnationId::generate(random_),
                                      .member = config_.member,
                                      .on_other_generation = [] {},
                                      .on_hello = record_report})
            .value();
    const auto adopt_mirror = [this, reports](const IncarnationId& sender, const auto& mirror) {
      if (state_.get_revision() != 0) return;
      log_warning("the store does not answer, so starting from another controller's revision {}",
                  mirror.revision);
      store_->adopt_mirror(mirror, (*reports)[sender]);
      has_adopted_mirror_ = state_.get_revision() != 0;
    };
    mirror_receiver_.emplace(loop_, *mirror_transport_, adopt_mirror);
  }

  Expected<void> start_controller(std::uint64_t cluster_generation) {
    mirror_receiver_.reset();
    mirror_transport_.reset();
    const MemberConfig& member = config_.member;
    const auto incarnation = IncarnationId::generate(random_);
    proto::GenerationReport generations = store_->make_generation_report();
    generations.set_cluster_generation(cluster_generation);
    const auto handle_hello = [this](const proto::Hello& hello) {
      store_->record_generation_report(hello.generations());
      if (survey_) survey_->record_connection(to_incarnation_id(hello.incarnation()));
    };
    ASSIGN_OR_RETURN(
        transport_,
        create_grpc_transport(loop_, {Role::controller, incarnation, member,
                                      config_.control_endpoint, cluster_generation,
                                      [this] { verify_generation(); }, generations, handle_hello}));
    announce_master_key(incarnation);
    context_.emplace(ControllerContext{loop_, random_, *transport_, *store_, state_, master_key_,
                                       config_.peer_address_rules, member.controllers.size(),
                                       /*is_store_reachable=*/!has_adopted_mirror_});
    if (const auto& directory = config_.frontend_journal_directory) {
      RETURN_IF_ERROR(create_private_directory(*directory));
      frontend_journal_.emplace(*context_, *directory);
    }
    controller_.emplace(*context_, RoleOptions{member.controllers.size(), member.failure_timeout},
                        config_.pool, &provisioner_);
    controller_->set_revision_observer([this](Revision revision) {
      if (revision <= std::max(reported_revision_, state_.get_revision())) return;
      reported_revision_ = revision;
      store_->probe_watch([](bool /*is_synchronized*/) {});  // Before new writes close the gap.
    });
    const TimePoint connection_deadline =
        loop_.get_time() + LivenessTimings(member.failure_timeout).reconnection_timeout;
    context_->is_member_silent = [this, connection_deadline](const IncarnationId& id) {
      return loop_.get_time() >= connection_deadline &&
             !controller_->get_admin_client().get_liveness().is_live(id) &&
             !transport_->may_be_reconnecting(id);
    };
    start_witness();
    authority_creator_.emplace(*context_);
    removal_watcher_.emplace(config_, *context_, *store_);
    repair_finisher_.emplace(loop_, *store_, config_);
    if (has_earlier_incarnation_ || store_->has_every_member_answered()) return start_api();
    survey_.emplace(loop_, *store_, state_, connection_deadline - loop_.get_time(), [this] {
      status_ = start_api();
      if (!status_) loop_.stop();
    });
    return {};
  }

  Expected<void> start_api() {
    ASSIGN_OR_RETURN(service_, start_service_(loop_, *context_, controller_->get_admin_client()));
    log_info("controller {controller} started as incarnation {incarnation}", config_.member.name,
             transport_->get_local_member().incarnation.to_string());
    return {};
  }

  // control_endpoint may have the wildcard address, which no node can send to.
  void start_witness() {
    std::vector<Endpoint> endpoints{config_.control_endpoint};
    for (const Endpoint& endpoint : config_.member.controllers) {
      if (endpoint.port == config_.control_endpoint.port) endpoints.push_back(endpoint);
    }
    auto result = start_tie_breaker(*context_, endpoints, config_.member.failure_timeout);
    if (!result) log_warning("this controller is no witness: {error}", result.error().to_string());
    tie_breaker_ = result.value_or(nullptr);
  }

  void announce_master_key(const IncarnationId& incarnation) {
    store_->commit_transaction(
        {.writes = {make_key_announcement(config_.member.name, incarnation, master_key_)}},
        [this, incarnation](CommitOutcome outcome) {
          if (outcome == CommitOutcome::committed) return;
          loop_.post_delayed_task(1s, [this, incarnation] { announce_master_key(incarnation); });
        });
  }

  // Only the store knows which of two generations is current. A controller that cannot ask it must
  // not keep nodes and front ends in what may be the old one.
  void verify_generation() {
    store_->synchronize_watch([this](bool is_synchronized) {
      if (!is_synchronized) restart_controller("a controller has another cluster generation");
    });
  }

  void check_readiness(const CheckCallback& callback) {
    if (migrator_) return callback(migrator_->get_status_text());
    if (!controller_) return callback("the store is not loaded");
    if (!service_) return callback("a store member is silent, so the front ends are awaited");
    store_->synchronize_watch([callback](bool is_synchronized) {
      callback(is_synchronized ? "" : "the store does not answer");
    });
  }

  std::vector<Metric> collect_metrics() {
    using Metrics = std::vector<Metric>;
    const auto collect = [this](const auto& callback) {
      callback(controller_ ? controller_->collect_metrics() : Metrics());
    };
    return call_on_loop<Metrics>(loop_, collect).value_or(Metrics());
  }

  const ControllerConfig& config_;
  const ServiceFactory& start_service_;
  SecureRandom random_;
  AsioEventLoop loop_;
  MasterKey master_key_;
  ClusterState state_;
  Revision reported_revision_ = 0;
  Expected<void> status_;
  bool has_earlier_incarnation_ = false;  // That one has had its peers' generations.
  std::unique_ptr<ReplicatedStore> store_;
  bool has_adopted_mirror_ = false;
  Timer mirror_timer_{loop_};
  std::unique_ptr<Transport> mirror_transport_;
  std::optional<MirrorReceiver> mirror_receiver_;
  std::optional<GenerationSurvey> survey_;
  std::optional<StoreMigrator> migrator_;
  std::unique_ptr<Transport> transport_;
  std::optional<ControllerContext> context_;
  CommandProvisioner provisioner_{loop_, config_.provisioner};
  std::optional<FrontendJournal> frontend_journal_;
  std::optional<Controller> controller_;
  std::optional<GatewayAuthorityCreator> authority_creator_;
  std::optional<SpaceRepairFinisher> repair_finisher_;
  std::optional<RemovalWatcher> removal_watcher_;
  std::shared_ptr<void> tie_breaker_;
  std::shared_ptr<void> service_;
};

}  // namespace

Expected<ControllerConfig> read_controller_config(FieldReader& reader) {
  ASSIGN_OR_RETURN(MemberConfig member, read_member_config(reader));
  ControllerConfig config{
      .member = std::move(member),
      .control_endpoint = reader.read_required("control_endpoint", Endpoint::parse),
      .store_endpoints = reader.read_list("store_endpoints", Endpoint::parse),
      .store_tls = reader.read_required("store_tls", read_tls_credentials),
      .store_generation = settings::store_generation.read_value(reader),
      .master_key =
          reader.read_required("master_key_file", reader.bind_path(read_master_key_file))};
  config.peer_address_rules = read_peer_address_rules(reader, config);
  if (const auto directory = reader.read_optional("frontend_journal_directory", parse_string)) {
    config.frontend_journal_directory = reader.resolve_path(*directory);
  }
  const auto read_pool = [](FieldReader& fields) { return read_pool_options(fields, {}); };
  config.pool = reader.read_optional("pool", read_pool).value_or(PoolOptions{});
  if (config.pool.max_node_count > 0) {
    config.provisioner = reader.read_required("provisioner", read_provisioner);
  } else if (reader.has_field("provisioner")) {
    reader.reject_field("provisioner", "requires pool.max_nodes");
  }
  RETURN_IF_ERROR(reader.get_status());
  return config;
}

Expected<void> run_controller(const ControllerConfig& config, const ServiceFactory& start_service) {
  use_huge_pages_for_heap();
  return ControllerProcess(config, start_service).run_until_signal();
}

}  // namespace ipsecgw
