// `ipsecgw apply` and `ipsecgw export`.
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <mutex>
#include <numeric>
#include <set>
#include <span>
#include <thread>

#include "management/cli/connection.h"
#include "management/cli/declaration_file.h"
#include "management/cli/field_options.h"
#include "management/cli/progress_reporter.h"
#include "management/cli/pruning.h"
#include "shared/common/address.h"
#include "shared/common/units.h"

namespace ipsecgw::cli {
namespace {

// Together they keep the scheduler's commit pipeline full, and its backlog short.
constexpr std::size_t connection_count = 4;
constexpr std::size_t max_batch_resource_count = 128;
constexpr std::size_t max_batch_byte_count = 256 * 1024;
constexpr std::size_t max_printed_line_count = 50;

using Resources = std::span<const DeclaredResource>;

std::vector<Resources> divide_into_batches(Resources resources) {
  std::vector<Resources> batches;
  std::size_t byte_count = 0;
  for (const DeclaredResource& resource : resources) {
    const std::size_t size = serialize_json(resource.body).size();
    if (batches.empty() || batches.back().size() == max_batch_resource_count ||
        byte_count + size > max_batch_byte_count) {
      batches.emplace_back(&resource, 0);
      byte_count = 0;
    }
    batches.back() = {batches.back().data(), batches.back().size() + 1};
    byte_count += size;
  }
  return batches;
}

enum class ApplyMode { field_check, dry_run, deletion_dry_run, change };

// Sends resources to POST /v1/apply over several connections. A dry run uses only one, because its
// batches depend on each other. It continues the dry run of dry_run_token, unless that is empty.
class BatchSender {
 public:
  BatchSender(std::span<const std::unique_ptr<ApiClient>> clients, Resources resources,
              ApplyMode mode, std::string dry_run_token = "")
      : clients_(has_dry_run_token(mode) ? clients.first(1) : clients),
        resources_(resources),
        mode_(mode),
        dry_run_token_(std::move(dry_run_token)),
        results_(resources.size()) {}

  // Returns the result for each resource. Call it once.
  Expected<std::vector<Json>> send_resources() {
    for (auto first = resources_.begin(); first != resources_.end();) {
      const auto end = std::find_if(first, resources_.end(), [&](const DeclaredResource& resource) {
        return resource.type != first->type;
      });
      RETURN_IF_ERROR(send_type({std::exchange(first, end), end}));
    }
    return std::move(results_);
  }

  [[nodiscard]] const std::string& get_dry_run_token() const { return dry_run_token_; }

 private:
  static bool has_dry_run_token(ApplyMode mode) {
    return mode == ApplyMode::dry_run || mode == ApplyMode::deletion_dry_run;
  }

  // An update can free what another resource needs, such as a prefix or a quota. So conflicts are
  // sent again for as long as updates succeed, and the order of the file does not matter.
  Expected<void> send_type(Resources resources) {
    RETURN_IF_ERROR(send_in_parallel(resources));
    if (mode_ != ApplyMode::change && mode_ != ApplyMode::dry_run) return {};
    std::vector<std::size_t> indexes(resources.size());
    std::iota(indexes.begin(), indexes.end(), resources.data() - resources_.data());
    const auto is_updated = [this](std::size_t index) {
      return results_[index].at("action") == "update" || results_[index].contains("was_applied");
    };
    while (std::ranges::any_of(indexes, is_updated)) {
      std::erase_if(indexes, [this](std::size_t index) {
        constexpr int conflict_status = 409;
        return results_[index].value("error", Json::object()).value("status", 0) != conflict_status;
      });
      std::vector<DeclaredResource> conflicts;
      conflicts.reserve(indexes.size());
      for (const std::size_t index : indexes) conflicts.push_back(resources_[index]);
      BatchSender sender(clients_, conflicts, mode_, dry_run_token_);
      RETURN_IF_ERROR(sender.send_in_parallel(conflicts));
      dry_run_token_ = sender.dry_run_token_;
      for (std::size_t offset = 0; offset < indexes.size(); ++offset) {
        results_[indexes[offset]] = std::move(sender.results_[offset]);
      }
    }
    return {};
  }

  Expected<void> send_in_parallel(Resources resources) {
    batches_ = divide_into_batches(resources);
    next_batch_index_ = 0;
    std::vector<std::jthread> threads;
    threads.reserve(clients_.size());
    for (const auto& client : clients_) threads.emplace_back([&] { send_batches(*client); });
    threads.clear();
    return status_;
  }

  void send_batches(ApiClient& client) {
    std::unique_lock lock(mutex_);
    while (status_ && next_batch_index_ < batches_.size()) {
      const Resources batch = batches_[next_batch_index_++];
      lock.unlock();
      const Expected<void> status = send_batch(client, batch);
      lock.lock();
      if (!status) status_ = status;
      completed_count_ += batch.size();
      if (resources_.size() <= max_batch_resource_count) continue;
      progress_.report_progress(fmt::format("{} {} of {} resources",
                                            mode_ == ApplyMode::change ? "Applied" : "Checked",
                                            completed_count_, resources_.size()));
    }
  }

  [[nodiscard]] std::string get_path() const {
    if (mode_ == ApplyMode::change) return "/v1/apply";
    if (mode_ == ApplyMode::field_check) return "/v1/apply?dry_run=true&fields_only=true";
    return fmt::format("/v1/apply?dry_run=true&delete={}", mode_ == ApplyMode::deletion_dry_run) +
           (dry_run_token_.empty() ? "" : "&dry_run_token=" + encode_url_component(dry_run_token_));
  }

  Expected<void> send_batch(ApiClient& client, Resources batch) {
    Json body;
    Json& items = body[batch.front().type->get_collection_name()];
    for (const DeclaredResource& resource : batch) items.push_back(resource.body);
    ASSIGN_OR_RETURN(Json response, client.post_resource(get_path(), body));
    if (has_dry_run_token(mode_)) dry_run_token_ = response.value("dry_run_token", "");
    Json& results = response["results"];
    if (results.size() != batch.size()) {
      return make_error(ErrorCode::internal, "the API returned {} results for {} resources",
                        results.size(), batch.size());
    }
    std::move(results.begin(), results.end(),
              results_.begin() + (batch.data() - resources_.data()));
    return {};
  }

  std::span<const std::unique_ptr<ApiClient>> clients_;
  Resources resources_;
  ApplyMode mode_;
  std::string dry_run_token_;
  std::vector<Json> results_;
  std::mutex mutex_;  // Guards the members below.
  std::vector<Resources> batches_;
  std::size_t next_batch_index_ = 0;
  std::size_t completed_count_ = 0;
  Expected<void> status_;
  ProgressReporter progress_;
};

std::string join_first_lines(const std::vector<std::string>& lines) {
  std::string text;
  const std::size_t count = std::min(lines.size(), max_printed_line_count);
  for (const std::string& line : std::span(lines).first(count)) text += line + '\n';
  if (lines.size() > count) text += fmt::format("and {} more\n", lines.size() - count);
  return text;
}

// Returns a line for each resource that failed, or that refers to one that exists nowhere.
std::vector<std::string> list_failures(Resources resources, const std::vector<Json>& results) {
  absl::flat_hash_set<std::string> labels;
  for (const DeclaredResource& resource : resources) labels.insert(resource.label);
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < resources.size(); ++index) {
    const DeclaredResource& resource = resources[index];
    std::string cause;
    if (const auto error = results[index].find("error"); error != results[index].end()) {
      cause = Error{.field = error->value("field", ""), .message = error->at("detail")}.to_string();
    }
    for (const Json& reference : results[index].value("missing_references", Json::array())) {
      const auto& label = reference.get_ref<const std::string&>();
      if (cause.empty() && !labels.contains(label)) {
        cause = label + " is neither in the cluster nor in the file";
      }
    }
    if (cause.empty()) continue;
    lines.push_back(fmt::format("  {}[{}] ({}): {}", resource.type->get_collection_name(),
                                resource.index, resource.label, cause));
  }
  return lines;
}

Output describe_changes(Resources resources, const std::vector<Json>& results,
                        const std::vector<UndeclaredResource>& deletions,
                        std::size_t declared_count, bool is_dry_run) {
  Json changes = Json::array();
  std::vector<std::string> lines;
  std::size_t created_count = 0;
  for (std::size_t index = 0; index < resources.size(); ++index) {
    const std::string action = results[index].at("action");
    if (action == "none") continue;
    if (action == "create") ++created_count;
    const auto fields = results[index].value("changed_fields", std::vector<std::string>());
    const std::string& label = resources[index].label;
    changes.push_back({{"action", action}, {"resource", label}, {"changed_fields", fields}});
    lines.push_back(fmt::format("{} {}{}{}", action, label, fields.empty() ? "" : ": ",
                                fmt::join(fields, ", ")));
  }
  const std::size_t updated_count = lines.size() - created_count;
  const std::size_t unchanged_count = declared_count - lines.size();
  // They come first, so that a long list does not hide them.
  std::vector<std::string> deletion_lines;
  for (const UndeclaredResource& deletion : deletions) {
    const std::string& label = deletion.resource.label;
    changes.push_back(
        {{"action", "delete"}, {"resource", label}, {"changed_fields", Json::array()}});
    deletion_lines.push_back("delete " + label);
  }
  lines.insert(lines.begin(), deletion_lines.begin(), deletion_lines.end());
  Output output{{{"is_dry_run", is_dry_run},
                 {"created_count", created_count},
                 {"updated_count", updated_count},
                 {"deleted_count", deletions.size()},
                 {"unchanged_count", unchanged_count}},
                fmt::format("{}{} created, {} updated, {}{} unchanged{}\n", join_first_lines(lines),
                            created_count, updated_count,
                            deletions.empty() ? "" : fmt::format("{} deleted, ", deletions.size()),
                            unchanged_count, is_dry_run ? " (dry run: nothing was applied)" : "")};
  output.json["changes"] = std::move(changes);
  return output;
}

// An export may lack the secret that a resource's device or user still has.
std::optional<std::string_view> describe_missing_secret(const DeclaredResource& resource) {
  const Json& body = resource.body;
  if (resource.type->noun == "user" && !body.contains("password") &&
      !body.contains("password_hash") && !body.contains("certificate_id")) {
    return "cannot sign in until it gets a password; an operator's `export --secrets` has the old "
           "one";
  }
  if (resource.type->noun == "tunnel" && body.contains("gateway_id") && !body.contains("psk") &&
      !body.contains("psk_hex") && body.value("authentication", Json()) != "certificate") {
    return "gets a new random psk; `export --secrets` has the old one";
  }
  return std::nullopt;
}

void print_missing_secrets(Resources resources, const std::vector<Json>& results) {
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < resources.size(); ++index) {
    if (results[index].at("action") != "create") continue;
    if (const auto cause = describe_missing_secret(resources[index])) {
      lines.push_back(fmt::format("warning: {} {}", resources[index].label, *cause));
    }
  }
  fmt::print(stderr, "{}", join_first_lines(lines));
}

Expected<void> check_plan(Resources resources, const std::vector<Json>& results,
                          std::size_t declared_count) {
  const std::vector<std::string> failures = list_failures(resources, results);
  if (failures.empty()) return {};
  return make_error(ErrorCode::invalid_argument,
                    "nothing was changed, because {} of {} resources cannot be applied:\n  {}",
                    failures.size(), declared_count, trim_whitespace(join_first_lines(failures)));
}

// Returns the address in the given field of object, without a port.
std::optional<IpAddress> find_address(const Json& object, const char* field) {
  const auto value = object.find(field);
  if (value == object.end() || !value->is_string()) return std::nullopt;
  const auto& text = value->get_ref<const std::string&>();
  if (const auto address = IpAddress::parse(text)) return *address;
  if (const auto endpoint = Endpoint::parse(text)) return endpoint->address;
  return std::nullopt;
}

void collect_vteps(const Json& network, std::set<IpAddress>& vteps) {
  const Json routes = network.value("routes", Json());
  for (const Json& route : routes.is_array() ? routes : Json::array({routes})) {
    if (const auto vtep = find_address(route, "vtep")) vteps.insert(*vtep);
  }
}

bool changes_field(const Json& result, const char* field) {
  const Json fields = result.value("changed_fields", Json::array());
  return std::find(fields.begin(), fields.end(), field) != fields.end();
}

// The API checks a peer_address against the stored VTEPs, but a file's networks are applied before
// its tunnels.
struct VtepChanges {
  std::set<IpAddress> declared_addresses;
  std::set<IpAddress> removed_addresses;  // Only those that the API refused as a peer_address.
  // Those, and the refused ones that are declared. Neither kind is an invalid field by itself.
  std::set<IpAddress> deferred_addresses;
};

Expected<VtepChanges> find_vtep_changes(ApiClient& client, Resources resources,
                                        const std::vector<Json>& plan) {
  VtepChanges changes;
  std::set<IpAddress> refused_addresses;
  for (std::size_t index = 0; index < resources.size(); ++index) {
    const Json& body = resources[index].body;
    collect_vteps(body, changes.declared_addresses);
    if (plan[index].value("error", Json::object()).value("field", Json()) != "peer_address")
      continue;
    if (const auto address = find_address(body, "peer_address")) refused_addresses.insert(*address);
  }
  if (refused_addresses.empty()) return changes;
  std::set<IpAddress> stored_addresses;
  for (std::size_t index = 0; index < resources.size(); ++index) {
    // A network's label is "network TENANT/NAME". An endpoint has routes too.
    const std::string& label = resources[index].label;
    if (!label.starts_with("network ") || !changes_field(plan[index], "routes")) continue;
    const std::size_t start = label.find(' ') + 1;
    const std::size_t slash = label.find('/');
    ASSIGN_OR_RETURN(const Json network,
                     client.get_resource(fmt::format("/v1/tenants/{}/networks/{}",
                                                     label.substr(start, slash - start),
                                                     label.substr(slash + 1))));
    collect_vteps(network, stored_addresses);
  }
  for (const IpAddress& address : refused_addresses) {
    if (!changes.declared_addresses.contains(address)) {
      if (!stored_addresses.contains(address)) continue;
      changes.removed_addresses.insert(address);
    }
    changes.deferred_addresses.insert(address);
  }
  return changes;
}

// Checks resources without each peer_address that is in removed_vteps, and reports that field as
// changed. It continues the dry run of dry_run_token, and updates that.
Expected<std::vector<Json>> check_resources(std::span<const std::unique_ptr<ApiClient>> clients,
                                            Resources resources, ApplyMode mode,
                                            const std::set<IpAddress>& removed_vteps,
                                            std::string* dry_run_token = nullptr) {
  const auto send_resources = [&](Resources checked_resources) {
    BatchSender sender(clients, checked_resources, mode, dry_run_token ? *dry_run_token : "");
    Expected<std::vector<Json>> results = sender.send_resources();
    if (dry_run_token != nullptr) *dry_run_token = sender.get_dry_run_token();
    return results;
  };
  if (removed_vteps.empty()) return send_resources(resources);
  std::vector<DeclaredResource> copies(resources.begin(), resources.end());
  std::vector<std::size_t> deferred_indexes;
  for (std::size_t index = 0; index < copies.size(); ++index) {
    const auto address = find_address(copies[index].body, "peer_address");
    if (!address || !removed_vteps.contains(*address)) continue;
    copies[index].body.erase("peer_address");
    deferred_indexes.push_back(index);
  }
  ASSIGN_OR_RETURN(auto results, send_resources(copies));
  for (const std::size_t index : deferred_indexes) {
    Json& result = results[index];
    if (result.at("action") == "none") result["action"] = "update";
    if (result.at("action") == "update") result["changed_fields"].push_back("peer_address");
  }
  return results;
}

// Another tenant's VTEP is a conflict, which fails only the tunnel. An export can have one.
void refuse_declared_vteps(Resources resources, std::vector<Json>& plan) {
  std::map<std::string, std::set<IpAddress>> vteps_by_tenant;
  for (std::size_t index = 0; index < resources.size(); ++index) {
    std::set<IpAddress>& vteps = vteps_by_tenant[resources[index].get_tenant_name()];
    collect_vteps(resources[index].body, vteps);
    const auto address = find_address(resources[index].body, "peer_address");
    if (!address || !vteps.contains(*address) || plan[index].at("action") == "none") continue;
    plan[index].emplace("error",
                        Json{{"field", "peer_address"},
                             {"detail", address->to_string() + " is also a VTEP in the file"}});
  }
}

// Returns nullopt unless plan creates resource or changes its peak_rate. Unlimited is the maximum.
std::optional<std::uint64_t> find_new_peak_rate(const DeclaredResource& resource,
                                                const Json& plan) {
  if (resource.type->noun != "tunnel" && resource.type->noun != "endpoint") return std::nullopt;
  if (plan.at("action") != "create" && !changes_field(plan, "peak_rate")) return std::nullopt;
  return FieldReader(resource.body)
      .read_optional("peak_rate", parse_bit_rate)
      .value_or(std::numeric_limits<std::uint64_t>::max());
}

// Fails each resource of plan whose new peak_rate exceeds its tenant's new max_peak_rate. The API
// cannot, because stored rates may keep that limit from being applied before it.
void refuse_rates_above_limits(Resources resources, std::vector<Json>& plan) {
  std::map<std::string, std::optional<std::uint64_t>> limits;
  for (std::size_t index = 0; index < plan.size(); ++index) {
    if (!changes_field(plan[index], "max_peak_rate")) continue;
    limits[resources[index].get_tenant_name()] =
        FieldReader(resources[index].body).read_optional("max_peak_rate", parse_bit_rate);
  }
  for (std::size_t index = 0; index < plan.size(); ++index) {
    const auto limit = limits[resources[index].get_tenant_name()];
    if (!limit || find_new_peak_rate(resources[index], plan[index]) <= limit) continue;
    plan[index] = {
        {"action", "fail"},
        {"error",
         {{"field", "peak_rate"},
          {"detail",
           "must be set, and at most the max_peak_rate that the file gives its tenant"}}}};
  }
}

// A lower max_peak_rate fits only after the peak_rates of the tenant's tunnels and endpoints have
// changed. Moves each such field to a further element of resources, and returns the indexes of the
// elements that had them.
Expected<std::vector<std::size_t>> defer_lower_peak_limits(ApiClient& client,
                                                           std::vector<DeclaredResource>& resources,
                                                           std::span<const Json* const> plan) {
  absl::flat_hash_set<std::string> tenant_names;
  for (std::size_t index = 0; index < plan.size(); ++index) {
    if (find_new_peak_rate(resources[index], *plan[index])) {
      tenant_names.insert(resources[index].get_tenant_name());
    }
  }
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < plan.size(); ++index) {
    DeclaredResource& tenant = resources[index];
    const std::string name = tenant.get_tenant_name();
    if (!tenant_names.contains(name) || !changes_field(*plan[index], "max_peak_rate")) {
      continue;
    }
    const Json body{{"name", name}, {"max_peak_rate", tenant.body.at("max_peak_rate")}};
    const auto limit = FieldReader(body).read_optional("max_peak_rate", parse_bit_rate);
    if (!limit) continue;
    ASSIGN_OR_RETURN(const Json stored, client.get_resource("/v1/tenants/" + name));
    const Json stored_limit = stored.value("max_peak_rate", Json());
    if (stored_limit.is_number() && stored_limit.get<std::uint64_t>() < *limit) continue;
    tenant.body.erase("max_peak_rate");
    resources.push_back({tenant.type, tenant.index, tenant.label, body});
    indexes.push_back(index);
  }
  return indexes;
}

// Merges the last elements of results into those at indexes.
void merge_deferred_results(const std::vector<std::size_t>& indexes,
                            std::span<const Json* const> plan, std::vector<Json>& results) {
  for (std::size_t offset = 0; offset < indexes.size(); ++offset) {
    Json& result = results[indexes[offset]];
    const Json& deferred_result = results[plan.size() + offset];
    if (result.contains("error")) continue;
    result = deferred_result.contains("error") ? deferred_result : *plan[indexes[offset]];
  }
  results.resize(plan.size());
}

// Continues the dry run of dry_run_token with the deletions that have that is_deleted_last, and
// returns a line for each failure. In the first pass, a network that fails gets is_deleted_last.
Expected<std::vector<std::string>> check_deletions(
    std::span<const std::unique_ptr<ApiClient>> clients, std::vector<UndeclaredResource>& deletions,
    bool is_deleted_last, std::string& dry_run_token) {
  std::vector<UndeclaredResource*> selected;
  std::vector<DeclaredResource> resources;
  for (UndeclaredResource& deletion : deletions) {
    if (deletion.is_deleted_last != is_deleted_last) continue;
    selected.push_back(&deletion);
    resources.push_back(deletion.resource);
  }
  BatchSender sender(clients, resources, ApplyMode::deletion_dry_run, dry_run_token);
  ASSIGN_OR_RETURN(const auto results, sender.send_resources());
  dry_run_token = sender.get_dry_run_token();
  std::vector<std::string> failures;
  for (std::size_t index = 0; index < selected.size(); ++index) {
    constexpr int not_found_status = 404;
    const auto error = results[index].find("error");
    if (error == results[index].end() || error->value("status", 0) == not_found_status) continue;
    if (!is_deleted_last && resources[index].type->noun == "network") {
      selected[index]->is_deleted_last = true;
    } else {
      const Error cause{.field = error->value("field", ""), .message = error->at("detail")};
      failures.push_back(fmt::format("  delete {}: {}", resources[index].label, cause.to_string()));
    }
  }
  return failures;
}

// Checks deletions and resources in one dry run, in the order of the real run. Returns the results
// of resources, and fails if a deletion does.
Expected<std::vector<Json>> check_all_changes(std::span<const std::unique_ptr<ApiClient>> clients,
                                              Resources resources,
                                              std::vector<UndeclaredResource>& deletions,
                                              const std::set<IpAddress>& removed_vteps) {
  std::string token;
  ASSIGN_OR_RETURN(auto failures,
                   check_deletions(clients, deletions, /*is_deleted_last=*/false, token));
  ASSIGN_OR_RETURN(auto results,
                   check_resources(clients, resources, ApplyMode::dry_run, removed_vteps, &token));
  ASSIGN_OR_RETURN(const auto last_failures,
                   check_deletions(clients, deletions, /*is_deleted_last=*/true, token));
  failures.insert(failures.end(), last_failures.begin(), last_failures.end());
  if (failures.empty()) return results;
  std::ranges::move(list_failures(resources, results), std::back_inserter(failures));
  return make_error(ErrorCode::failed_precondition,
                    "nothing was changed, because {} of {} changes would fail:\n  {}",
                    failures.size(), resources.size() + deletions.size(),
                    trim_whitespace(join_first_lines(failures)));
}

// Returns the tenants of the tunnels that plan creates, and that have an error in results if given.
std::set<std::string> list_creating_tenants(Resources resources, std::span<const Json* const> plan,
                                            const std::vector<Json>* results = nullptr) {
  std::set<std::string> tenants;
  for (std::size_t index = 0; index < plan.size(); ++index) {
    if (resources[index].type->noun == "tunnel" && plan[index]->at("action") == "create" &&
        (results == nullptr || (*results)[index].contains("error"))) {
      tenants.insert(resources[index].get_tenant_name());
    }
  }
  return tenants;
}

// A creation can fail after its dry run, because a tenant's checks no capacity, and none reserves
// any. Creates those of deleted_tunnels that belong to tenants again, and returns a line for each.
std::string restore_tunnels(std::span<const std::unique_ptr<ApiClient>> clients,
                            std::vector<DeclaredResource> deleted_tunnels,
                            const std::set<std::string>& tenants) {
  std::erase_if(deleted_tunnels, [&](const DeclaredResource& tunnel) {
    return !tenants.contains(tunnel.get_tenant_name());
  });
  const auto results = BatchSender(clients, deleted_tunnels, ApplyMode::change).send_resources();
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < deleted_tunnels.size(); ++index) {
    const Json error = results ? (*results)[index].value("error", Json())
                               : Json{{"detail", results.error().message}};
    const std::string& label = deleted_tunnels[index].label;
    lines.push_back(error.is_null() ? label + " was restored, because a tunnel's creation failed"
                                    : fmt::format("{} stays deleted: {}", label,
                                                  error.at("detail").get<std::string>()));
  }
  return join_first_lines(lines);
}

// Each starts with another endpoint.
Expected<std::vector<std::unique_ptr<ApiClient>>> create_clients(FieldReader& arguments) {
  std::vector<std::unique_ptr<ApiClient>> clients(connection_count);
  ASSIGN_OR_RETURN(ApiClientConfig config, read_client_config(arguments));
  for (auto& client : clients) {
    ASSIGN_OR_RETURN(client, ApiClient::create(config));
    std::rotate(config.endpoints.begin(), config.endpoints.begin() + 1, config.endpoints.end());
  }
  return clients;
}

// The response to the attempt that made such a change was lost.
void replace_repeated_results(std::span<const Json* const> plan, std::vector<Json>& results) {
  for (std::size_t index = 0; index < results.size(); ++index) {
    if (results[index].value("was_applied", false)) results[index] = *plan[index];
  }
}

Expected<Output> apply_file(FieldReader& arguments) {
  const std::string path = arguments.read_required("file", parse_string);
  ASSIGN_OR_RETURN(const auto clients, create_clients(arguments));
  ASSIGN_OR_RETURN(DeclarationFile file, read_declaration_file(path == "-" ? "/dev/stdin" : path));
  std::vector<DeclaredResource>& resources = file.resources;
  const std::size_t declared_count = resources.size();

  ASSIGN_OR_RETURN(auto plan,
                   BatchSender(clients, resources, ApplyMode::field_check).send_resources());
  ASSIGN_OR_RETURN(const VtepChanges vteps, find_vtep_changes(*clients.front(), resources, plan));
  if (!vteps.deferred_addresses.empty()) {
    ASSIGN_OR_RETURN(plan, check_resources(clients, resources, ApplyMode::field_check,
                                           vteps.deferred_addresses));
  }
  refuse_declared_vteps(resources, plan);
  RETURN_IF_ERROR(check_plan(resources, plan, declared_count));
  refuse_rates_above_limits(resources, plan);

  const bool is_dry_run = arguments.has_field("dry_run");
  std::vector<UndeclaredResource> deletions;
  if (arguments.has_field("prune")) {
    ASSIGN_OR_RETURN(deletions, list_undeclared_resources(*clients.front(), file));
  }
  if (!deletions.empty()) RETURN_IF_ERROR(check_plan(resources, plan, declared_count));

  std::vector<DeclaredResource> changed_resources;
  std::vector<const Json*> planned_results;
  for (std::size_t index = 0; index < declared_count; ++index) {
    if (plan[index].at("action") == "none" || plan[index].contains("error")) continue;
    changed_resources.push_back(std::move(resources[index]));
    planned_results.push_back(&plan[index]);
  }
  ASSIGN_OR_RETURN(const auto deferred_indexes,
                   defer_lower_peak_limits(*clients.front(), changed_resources, planned_results));
  std::vector<Json> results;
  if (is_dry_run || !deletions.empty()) {
    ASSIGN_OR_RETURN(
        results, check_all_changes(clients, changed_resources, deletions, vteps.removed_addresses));
  }
  std::vector<DeclaredResource> deleted_tunnels;
  std::vector<std::string> failures;
  if (!is_dry_run) {
    // A deleted resource may have a successor, so nothing is deleted if a change would fail.
    if (!deletions.empty()) RETURN_IF_ERROR(check_plan(changed_resources, results, declared_count));
    ASSIGN_OR_RETURN(
        deleted_tunnels,
        export_undeclared_tunnels(*clients.front(), deletions,
                                  list_creating_tenants(changed_resources, planned_results)));
    failures = delete_undeclared_resources(*clients.front(), deletions, /*is_deleted_last=*/false);
    ASSIGN_OR_RETURN(results,
                     BatchSender(clients, changed_resources, ApplyMode::change).send_resources());
  }
  const std::string restoration_text =
      restore_tunnels(clients, std::move(deleted_tunnels),
                      list_creating_tenants(changed_resources, planned_results, &results));
  merge_deferred_results(deferred_indexes, planned_results, results);
  changed_resources.resize(results.size());
  replace_repeated_results(planned_results, results);
  for (std::size_t index = 0; index < declared_count; ++index) {
    if (!plan[index].contains("error")) continue;
    changed_resources.push_back(resources[index]);
    results.push_back(plan[index]);
  }
  if (is_dry_run) RETURN_IF_ERROR(check_plan(changed_resources, results, declared_count));
  print_missing_secrets(changed_resources, results);
  std::ranges::move(list_failures(changed_resources, results), std::back_inserter(failures));
  if (!is_dry_run) {
    std::ranges::move(
        delete_undeclared_resources(*clients.front(), deletions, /*is_deleted_last=*/true),
        std::back_inserter(failures));
  }
  if (!failures.empty()) {
    return make_error(ErrorCode::failed_precondition,
                      "{} of {} changes failed, and the others were applied:\n  {}",
                      failures.size(), results.size() + deletions.size(),
                      trim_whitespace(join_first_lines(failures) + restoration_text));
  }
  return describe_changes(changed_resources, results, deletions, declared_count, is_dry_run);
}

// apply refuses a gateway_certificate whose key is neither in the file nor in the cluster.
void omit_certificates_without_keys(Json& tenants) {
  std::vector<std::string> lines;
  for (Json& tenant : tenants) {
    if (tenant.contains("gateway_key") || tenant.erase("gateway_certificate") == 0) continue;
    lines.push_back(fmt::format(
        "warning: the export omits the gateway_certificate of tenant {}; `--secrets` includes it "
        "with its gateway_key",
        tenant.at("name").get<std::string>()));
  }
  fmt::print(stderr, "{}", join_first_lines(lines));
}

// apply refuses radius_servers whose secret is neither in the file nor in the cluster.
void omit_radius_servers_without_secrets(Json& endpoints) {
  std::vector<std::string> lines;
  for (Json& endpoint : endpoints) {
    if (endpoint.contains("radius_secret") || endpoint.value("radius_servers", Json()).empty()) {
      continue;
    }
    endpoint.erase("radius_servers");
    lines.push_back(fmt::format(
        "warning: the export omits the radius_servers of endpoint {}/{}; `--secrets` includes them "
        "with their radius_secret",
        endpoint.at("tenant").get<std::string>(), endpoint.at("name").get<std::string>()));
  }
  fmt::print(stderr, "{}", join_first_lines(lines));
}

void print_omitted_ppks(const Json& tunnels) {
  std::vector<std::string> lines;
  for (const Json& tunnel : tunnels) {
    lines.push_back(fmt::format(
        "warning: the export omits the ppk of tunnel {}/{}, so a tunnel that is created from it "
        "gets a new one; `--secrets` includes it",
        tunnel.at("tenant").get<std::string>(), tunnel.at("name").get<std::string>()));
  }
  fmt::print(stderr, "{}", join_first_lines(lines));
}

Expected<Output> export_configuration(FieldReader& arguments) {
  const auto tenant = arguments.read_optional("tenant", parse_utf8);
  const std::string tenant_filter = tenant ? "&tenant=" + encode_url_component(*tenant) : "";
  const bool includes_secrets = arguments.has_field("secrets");
  const std::string query = fmt::format("?secrets={}{}", includes_secrets, tenant_filter);
  ASSIGN_OR_RETURN(const auto client, create_api_client(arguments));
  Output output;
  for (const ResourceType& type : get_resource_types()) {
    if (!type.is_declarative) continue;
    const std::string name = type.get_collection_name();
    ASSIGN_OR_RETURN(output.json[name],
                     client->list_resources(fmt::format("/v1/export/{}{}", name, query)));
  }
  omit_certificates_without_keys(output.json["tenants"]);
  omit_radius_servers_without_secrets(output.json["endpoints"]);
  if (!includes_secrets) {
    ASSIGN_OR_RETURN(const Json tunnels,
                     client->list_resources(
                         fmt::format("/v1{}/tunnels?has_ppk=true&fields=tenant,name",
                                     tenant ? "/tenants/" + encode_url_component(*tenant) : "")));
    print_omitted_ppks(tunnels);
  }
  if (read_output_format(arguments) == OutputFormat::text) {
    ASSIGN_OR_RETURN(output.text, format_declarations(output.json));
  }
  return output;
}

}  // namespace

CommandGroup make_apply_command() {
  const Parameter file{.name = "--file",
                       .value_name = "FILE",
                       .description = "YAML or JSON, or - for standard input",
                       .arity = Arity::required,
                       .short_name = "-f"};
  const Parameter dry_run{"--dry-run", "", "Show the changes without making them", Arity::flag};
  const Parameter prune{"--prune", "",
                        "Also delete what the file's lists omit, in the tenants that it mentions",
                        Arity::flag};
  return make_top_level_command({"apply",
                                 "Create and update resources to match a file",
                                 {file, dry_run, prune},
                                 apply_file,
                                 "-f acme.yaml --dry-run"});
}

CommandGroup make_export_command() {
  return make_top_level_command(
      {"export",
       "Print the configuration in the format that apply reads",
       {{"TENANT", "", "Default: every tenant"},
        {"--secrets", "", "Include pre-shared keys and other secrets", Arity::flag}},
       export_configuration,
       "acme > acme.yaml"});
}

}  // namespace ipsecgw::cli
