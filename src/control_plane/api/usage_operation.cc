#include "control_plane/api/usage_operation.h"

#include <absl/strings/str_split.h>

#include "control_plane/api/fields/timestamp.h"
#include "control_plane/api/resource_listing.h"
#include "control_plane/store/usage_reader.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

constexpr std::size_t max_step_row_count = 256;

enum class UsageGrouping { tunnel, tenant };

struct UsagePosition {
  UnixHour hour = 0;
  QualifiedName name;

  auto operator<=>(const UsagePosition&) const = default;
};

Expected<UsagePosition> parse_usage_page_token(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), '~');
  UnixHour hour = 0;
  if (parts.size() == 3 && parse_key(parts[0], hour))
    return UsagePosition{hour, {parts[1], parts[2]}};
  return make_error(ErrorCode::invalid_argument, "expected a next_page_token of this list");
}

std::string format_hour(UnixHour hour) { return format_timestamp(hour * (1h / 1ms)); }

class UsagePageBuilder {
 public:
  explicit UsagePageBuilder(ApiCall& call)
      : call_(call.shared_from_this()),
        context_(call.backend.context),
        limit_(read_page_limit(call.query)),
        tenant_(call.query.read_optional("tenant", parse_resource_name).value_or("")),
        grouping_(call.query.read_optional("per", EnumParser<UsageGrouping>{{"tunnel", "tenant"}})
                      .value_or(UsageGrouping::tunnel)) {
    const auto from = call.query.read_optional("from", parse_time);
    if (const auto until = call.query.read_optional("until", parse_time)) {
      if (from && *until <= *from) call.query.reject_field("until", "must be later than from");
      end_hour_ = to_unix_hour(std::chrono::ceil<std::chrono::hours>(*until));
    }
    position_ = std::max(
        UsagePosition{from ? to_unix_hour(*from) : get_first_retained_hour(context_.state)},
        call.query.read_optional("page_token", parse_usage_page_token).value_or(UsagePosition()));
  }

  // Returns false once it has responded.
  bool run_step() {
    if (const UnixHour first_hour = get_first_retained_hour(context_.state);
        position_.hour < first_hour) {
      call_->send_error(
          {ErrorCode::failed_precondition, "from",
           fmt::format("the records before {} are discarded", format_hour(first_hour))});
      return false;
    }
    const UnixHour hour = find_usage_hour(context_.state, position_.hour).value_or(end_hour_);
    if (hour >= end_hour_) return send_page(nullptr);
    position_ = std::max(position_, {hour, {tenant_, ""}});
    UsageReader reader(context_.state, hour, position_.name);
    std::size_t row_count = 0;
    while (const auto group = find_next_group(reader)) {
      position_.name = *group;
      if (item_count_ == limit_)
        return send_page(fmt::format("{}~{}~{}", hour, group->tenant, group->name));
      if (row_count >= max_step_row_count) return true;
      proto::UsageRow sum = reader.take_row();
      for (++row_count; find_next_group(reader) == group; ++row_count) {
        add_counters(*sum.mutable_counters(), reader.take_row().counters());
      }
      add_item(sum, reader.has_open_accounts());
    }
    position_ = {hour + 1};
    return true;
  }

 private:
  [[nodiscard]] std::optional<QualifiedName> find_next_group(const UsageReader& reader) const {
    const QualifiedName* name = reader.get_next_name();
    if (name == nullptr || (!tenant_.empty() && name->tenant != tenant_)) return std::nullopt;
    return grouping_ == UsageGrouping::tunnel ? *name : QualifiedName{name->tenant, ""};
  }

  void add_item(const proto::UsageRow& row, bool has_open_accounts) {
    const bool is_per_tunnel = grouping_ == UsageGrouping::tunnel;
    Json item;
    item["hour"] = format_hour(position_.hour);
    item["tenant"] = row.tenant();
    item["tunnel"] = make_nullable(is_per_tunnel, row.name());
    item["user"] = make_nullable(is_per_tunnel && !row.user().empty(), row.user());
    item["inbound_bytes"] = row.counters().inbound_bytes();
    item["outbound_bytes"] = row.counters().outbound_bytes();
    item["inbound_packets"] = row.counters().inbound_packets();
    item["outbound_packets"] = row.counters().outbound_packets();
    item["is_final"] =
        !has_open_accounts &&
        position_.hour < to_unix_hour(context_.loop.get_wall_time() - usage_settlement_delay);
    if (item_count_++ > 0) items_ += ',';
    items_ += serialize_json(item);
  }

  // Returns false, as the result of run_step().
  bool send_page(const Json& next_page_token) {
    call_->send_response(make_page_response(items_, next_page_token));
    return false;
  }

  std::shared_ptr<ApiCall> call_;
  const ControllerContext& context_;
  std::size_t limit_;
  std::string tenant_;  // Empty for every tenant.
  UsageGrouping grouping_;
  UnixHour end_hour_ = std::numeric_limits<UnixHour>::max();
  UsagePosition position_;  // Of the next row to visit.
  std::size_t item_count_ = 0;
  std::string items_;
};

Expected<void> list_usage_records(ApiCall& call) {
  const auto builder = std::make_shared<UsagePageBuilder>(call);
  RETURN_IF_ERROR(call.finish_reading());
  RETURN_IF_ERROR(call.check_store_available());
  call.backend.add_job([builder] { return builder->run_step(); });
  return {};
}

}  // namespace

ApiOperation make_usage_operation() {
  using enum FieldFlag;
  using enum FieldType;
  const FieldSpecs record{
      {"hour", text, "The start of the hour, in RFC 3339 form"},
      {"tenant", text, "The tenant's name"},
      {"tunnel", text, "The name of the tunnel or session. Null in a tenant's sum", nullable},
      {"user", text, "The remote user of a session", nullable},
      {"inbound_bytes", integer, "Bytes of inner packets from the device"},
      {"outbound_bytes", integer, "Bytes of inner packets to the device"},
      {"inbound_packets", integer, "Packets from the device"},
      {"outbound_packets", integer, "Packets to the device"},
      {"is_final", boolean, "False while the hour's figures may grow"}};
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
