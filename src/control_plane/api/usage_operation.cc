#include "control_plane/api/usage_operation.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "control_plane/api/fields/timestamp.h"
#include "control_plane/api/hourly_usage.h"
#include "control_plane/api/resource_listing.h"
#include "control_plane/store/usage_log.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

constexpr std::size_t max_step_item_count = 256;
// A page starts no further hour after it has read this much, so that a filter cannot delay it long.
constexpr std::size_t max_page_record_count = 512;
constexpr std::size_t max_page_byte_count = std::size_t{4} << 20U;
constexpr Duration cache_lifetime = 1min;

struct UsagePosition {
  UnixHour hour = 0;
  QualifiedName name;
  Revision min_revision = 0;  // Sums of an earlier one may lack what the first page had to show.

  auto operator<=>(const UsagePosition&) const = default;
};

Expected<UsagePosition> parse_page_token(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '~');
  UsagePosition position;
  if (parts.size() != 4 || !parse_key(parts[0], position.hour) ||
      !absl::SimpleAtoi(parts[3], &position.min_revision)) {
    return make_error(ErrorCode::invalid_argument, "expected a next_page_token of this list");
  }
  position.name = {parts[1], parts[2]};
  return position;
}

std::string format_hour(UnixHour hour) { return format_timestamp(hour * (1h / 1ms)); }

class UsagePageBuilder : public std::enable_shared_from_this<UsagePageBuilder> {
 public:
  explicit UsagePageBuilder(ApiCall& call)
      : call_(call.shared_from_this()),
        backend_(call.backend),
        state_(call.backend.context.state),
        limit_(read_page_limit(call.query)),
        tenant_(call.query.read_optional("tenant", parse_resource_name).value_or("")),
        grouping_(call.query.read_optional("per", EnumParser<UsageGrouping>{{"tunnel", "tenant"}})
                      .value_or(UsageGrouping::tunnel)) {
    const auto from = call.query.read_optional("from", parse_time);
    if (const auto until = call.query.read_optional("until", parse_time)) {
      if (from && *until <= *from) call.query.reject_field("until", "must be later than from");
      end_hour_ = to_unix_hour(std::chrono::ceil<std::chrono::hours>(*until));
    }
    const UnixHour first_hour =
        from ? to_unix_hour(*from) : get_usage_status(state_).first_retained_hour();
    position_ = call.query.read_optional("page_token", parse_page_token)
                    .value_or(UsagePosition{first_hour, {}, state_.get_revision()});
    if (from && position_.hour < first_hour) start_hour(first_hour);
  }

  void resume_job() {
    backend_.add_job([builder = shared_from_this()] { return builder->run_step(); });
  }

 private:
  bool run_step() { return usage_ == nullptr ? load_next_hour() : add_items(); }

  // Returns true if usage_ is set. Otherwise it has responded, or the job resumes later.
  bool load_next_hour() {
    if (const UnixHour first_hour = get_usage_status(state_).first_retained_hour();
        position_.hour < first_hour) {
      call_->send_error(
          {ErrorCode::failed_precondition, "from",
           fmt::format("the records before {} are discarded", format_hour(first_hour))});
      return false;
    }
    const UnixHour hour = find_usage_hour(state_, position_.hour).value_or(end_hour_);
    if (hour >= end_hour_) return send_page(/*is_last=*/true);
    if (hour > position_.hour) start_hour(hour);
    if (read_record_count_ >= max_page_record_count || read_byte_count_ >= max_page_byte_count) {
      return send_page(/*is_last=*/false);
    }
    HourlyUsageQuery query{hour, tenant_, grouping_};
    if (const auto& cache = backend_.usage_cache;
        cache != nullptr && cache->query == query && cache->revision >= position_.min_revision) {
      usage_ = cache;
      return true;
    }
    compute_hourly_usage(backend_, std::move(query),
                         std::bind_front(&UsagePageBuilder::handle_usage, shared_from_this()));
    return false;
  }

  void handle_usage(const Expected<std::shared_ptr<const HourlyUsage>>& usage) {
    if (!usage) return call_->send_error(usage.error());
    usage_ = *usage;
    read_record_count_ += usage_->read_record_count;
    read_byte_count_ += usage_->read_byte_count;
    resume_job();
  }

  // Returns false once it has responded.
  bool add_items() {
    const std::size_t end_count = item_count_ + max_step_item_count;
    for (auto sum = usage_->sums.lower_bound(position_.name); sum != usage_->sums.end(); ++sum) {
      position_.name = sum->first;
      if (item_count_ == limit_) {
        backend_.usage_cache = usage_;
        backend_.usage_cache_timer.start_once(
            cache_lifetime, [&backend = backend_] { backend.usage_cache.reset(); });
        return send_page(/*is_last=*/false);
      }
      if (item_count_ == end_count) return true;
      Json item = describe_usage(position_.hour, sum->first.tenant, sum->first.name,
                                 sum->second.user, sum->second.counters);
      item["is_final"] = usage_->is_final;
      if (item_count_++ > 0) items_ += ',';
      items_ += serialize_json(item);
    }
    usage_.reset();
    start_hour(position_.hour + 1);
    return true;
  }

  void start_hour(UnixHour hour) { position_ = {hour, {}, position_.min_revision}; }

  // Returns false, as the result of run_step().
  bool send_page(bool is_last) {
    const std::string token = fmt::format("{}~{}~{}~{}", position_.hour, position_.name.tenant,
                                          position_.name.name, position_.min_revision);
    call_->send_response(make_page_response(items_, make_nullable(!is_last, token)));
    return false;
  }

  std::shared_ptr<ApiCall> call_;
  ApiBackend& backend_;
  const ClusterState& state_;
  std::size_t limit_;
  std::string tenant_;  // Empty for every tenant.
  UsageGrouping grouping_;
  UnixHour end_hour_ = std::numeric_limits<UnixHour>::max();
  UsagePosition position_;                    // Of the next item.
  std::shared_ptr<const HourlyUsage> usage_;  // Of position_.hour, once it is loaded.
  std::size_t read_record_count_ = 0;
  std::size_t read_byte_count_ = 0;
  std::size_t item_count_ = 0;
  std::string items_;
};

Expected<void> list_usage_records(ApiCall& call) {
  const auto builder = std::make_shared<UsagePageBuilder>(call);
  RETURN_IF_ERROR(call.finish_reading());
  RETURN_IF_ERROR(call.check_store_available());
  builder->resume_job();
  return {};
}

}  // namespace

FieldSpecs get_common_usage_specs() {
  using enum FieldFlag;
  using enum FieldType;
  return {{"hour", text, "The start of the hour, in RFC 3339 form"},
          {"tenant", text, "The tenant's name"},
          {"tunnel", text, "The name of the tunnel or session. Null in a tenant's sum", nullable},
          {"user", text, "The remote user of a session", nullable},
          {"inbound_bytes", integer, "Bytes of inner packets from the device"},
          {"outbound_bytes", integer, "Bytes of inner packets to the device"},
          {"inbound_packets", integer, "Packets from the device"},
          {"outbound_packets", integer, "Packets to the device"}};
}

Json describe_usage(UnixHour hour, const std::string& tenant, const std::string& name,
                    const std::string& user, const proto::UsageCounters& counters) {
  Json item;
  item["hour"] = format_hour(hour);
  item["tenant"] = tenant;
  item["tunnel"] = make_nullable(!name.empty(), name);
  item["user"] = make_nullable(!user.empty(), user);
  item["inbound_bytes"] = counters.inbound_bytes();
  item["outbound_bytes"] = counters.outbound_bytes();
  item["inbound_packets"] = counters.inbound_packets();
  item["outbound_packets"] = counters.outbound_packets();
  return item;
}

ApiOperation make_usage_operation() {
  using enum FieldFlag;
  using enum FieldType;
  FieldSpecs record = get_common_usage_specs();
  record.push_back({"is_final", boolean, "False until every node has reported the whole hour"});
  return {.id = "list_usage_records",
          .method = "GET",
          .path = "/v1/usage",
          .summary = "List traffic by hour, tenant and tunnel",
          .handler = list_usage_records,
          .query = make_page_parameters(
              {{"tenant", text, "Only the records of this tenant", none, "NAME"},
               {"from", text, "Only hours that end after this date or RFC 3339 time", none, "TIME"},
               {"until", text, "Only hours that start before this date or time", none, "TIME"},
               {"per", text, "What each record sums", none, "tunnel|tenant", "tunnel"}}),
          .result = make_page_spec(make_schema_spec("UsageRecord", record))};
}

}  // namespace ipsecgw
