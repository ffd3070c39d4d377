#include "control_plane/api/resource_operations.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "control_plane/api/resource_change.h"
#include "control_plane/api/resource_listing.h"

namespace ipsecgw {
namespace {

ChangeTarget make_change_target(ApiCall& call) {
  return {call, *call.resource_type, call.resource, call.body};
}

Expected<void> create_resource(ApiCall& call) {
  call.resource = call.resource_type->qualify_name(
      call.resource.tenant, call.body.read_required("name", call.resource_type->parse_name));
  ASSIGN_OR_RETURN(ResourceChange change, prepare_creation(make_change_target(call)));
  call.creation_results = std::move(change.creation_results);
  return call.submit_change(std::move(change.request), &ApiCall::send_changed_resource);
}

Expected<void> update_resource(ApiCall& call) {
  RETURN_IF_ERROR(call.check_store_available());
  ASSIGN_OR_RETURN(const RecordMessage* record, call.find_record());
  ASSIGN_OR_RETURN(ResourceChange change, prepare_update(make_change_target(call), *record));
  return call.submit_change(std::move(change.request), &ApiCall::send_changed_resource);
}

Expected<void> delete_resource(ApiCall& call) {
  // An absent resource fails only If-Match.
  if (!call.request.if_none_match.empty() && call.request.if_match.empty()) {
    RETURN_IF_ERROR(call.check_store_available());
    if (const auto record = call.find_record(); !record) return make_unexpected(record.error());
  }
  ASSIGN_OR_RETURN(proto::AdminRequest request, prepare_deletion(make_change_target(call)));
  return call.submit_change(std::move(request), [](ApiCall& deletion) {
    deletion.send_response({HttpStatus::no_content});
    return Expected<void>();
  });
}

// Returns "OperatorToken" for "operator-token".
std::string get_schema_name(const ResourceType& type) {
  std::string name;
  for (std::string word : std::vector<std::string>(absl::StrSplit(type.noun, '-'))) {
    word.front() = absl::ascii_toupper(word.front());
    name += word;
  }
  return name;
}

FieldSpec make_resource_spec(const ResourceType& type, bool is_list_item) {
  FieldSpecs specs = type.get_name_specs();
  for (const ResourceField& field : type.fields) {
    if (field.spec.has_flag(FieldFlag::secret) || (is_list_item && !field.get_value)) continue;
    FieldSpec& spec = specs.emplace_back(field.spec);
    if (is_list_item || !field.get_value || spec.has_flag(FieldFlag::operator_read)) {
      spec.flags = spec.flags | FieldFlag::omittable;
    }
  }
  return make_schema_spec(get_schema_name(type) + (is_list_item ? "Item" : ""), std::move(specs));
}

class OperationFactory {
 public:
  explicit OperationFactory(const ResourceType& type)
      : type_(type),
        collection_name_(type.get_collection_name()),
        collection_path_(
            (type.scope == ResourceScope::within_tenant ? "/v1/tenants/{tenant}/" : "/v1/") +
            collection_name_),
        item_path_(collection_path_ +
                   (type.scope == ResourceScope::tenant_itself ? "/{tenant}" : "/{name}")),
        access_(type.scope == ResourceScope::cluster ? OperationAccess::operator_only
                                                     : OperationAccess::tenant),
        resource_spec_(make_resource_spec(type, /*is_list_item=*/false)) {}

  std::vector<ApiOperation> make_operations() && {
    add_reads();
    add_changes();
    for (const ResourceAction& action : type_.actions) add_action(action);
    for (ApiOperation& operation : operations_) operation.resource_type = &type_;
    return std::move(operations_);
  }

 private:
  void add_reads() {
    FieldSpecs query = make_page_parameters(type_.get_filter_specs());
    query.push_back({"fields", FieldType::text,
                     "Comma-separated fields that each item has besides its name. Default: all"});
    ApiOperation list{.id = make_operation_id("list", collection_name_),
                      .method = "GET",
                      .path = collection_path_,
                      .summary = "List " + collection_name_,
                      .access = access_,
                      .handler = list_resources,
                      .query = std::move(query),
                      .result = make_page_spec(make_resource_spec(type_, /*is_list_item=*/true))};
    list.query.push_back({"count", FieldType::boolean, "Also count the items of the other pages",
                          FieldFlag::none, "", false});
    list.result.members.insert(
        list.result.members.end(),
        {{"total_count", FieldType::integer, "With count: items of all pages",
          FieldFlag::omittable},
         {"offset", FieldType::integer, "With count: items of earlier pages", FieldFlag::omittable},
         {"previous_page_token", FieldType::text, "With count: the page_token of the previous page",
          FieldFlag::omittable | FieldFlag::nullable}});
    operations_.push_back(list);
    if (type_.scope == ResourceScope::within_tenant) {
      list.id = make_operation_id("list_all", collection_name_);
      list.path = "/v1/" + collection_name_;
      list.summary += " of every tenant that the token can see";
      operations_.push_back(list);
    }
    operations_.push_back({make_operation_id("get", type_.noun),
                           "GET",
                           item_path_,
                           "Show " + type_.summary,
                           access_,
                           &ApiCall::send_resource,
                           {},
                           {},
                           resource_spec_,
                           HttpStatus::ok,
                           /*is_conditional=*/true});
    if (!type_.is_declarative) return;
    operations_.push_back(
        {.id = make_operation_id("export", collection_name_),
         .method = "GET",
         .path = "/v1/export/" + collection_name_,
         .summary = fmt::format("List {} in the form that apply takes", collection_name_),
         .access = access_,
         .handler = export_resources,
         .query = make_page_parameters(
             {{"tenant", FieldType::text, "Only those of this tenant"},
              {"secrets", FieldType::boolean, "Include secrets", FieldFlag::none, "", false}}),
         .result = make_page_spec(make_declaration_spec(type_))});
  }

  void add_changes() {
    if (type_.begin_creation) {
      FieldSpecs body = type_.get_setting_specs();
      body.insert(body.begin(), type_.get_name_specs().back());
      operations_.push_back({make_operation_id("create", type_.noun),
                             "POST",
                             collection_path_,
                             "Create " + type_.summary,
                             type_.lifecycle_access,
                             create_resource,
                             {},
                             std::move(body),
                             resource_spec_,
                             HttpStatus::created});
    }
    if (type_.begin_update) {
      operations_.push_back({make_operation_id("update", type_.noun),
                             "PATCH",
                             item_path_,
                             "Change " + type_.summary,
                             access_,
                             update_resource,
                             {},
                             type_.get_mutable_setting_specs(),
                             resource_spec_,
                             HttpStatus::ok,
                             /*is_conditional=*/true});
    }
    if (type_.request_deletion) {
      operations_.push_back({make_operation_id("delete", type_.noun),
                             "DELETE",
                             item_path_,
                             "Delete " + type_.summary,
                             type_.lifecycle_access,
                             delete_resource,
                             {},
                             {},
                             {},
                             HttpStatus::no_content,
                             /*is_conditional=*/true});
    }
  }

  void add_action(const ResourceAction& action) {
    const bool is_read = action.method == "GET";
    ApiOperation operation{
        .id = is_read ? make_operation_id("get_" + type_.noun, action.name)
                      : make_operation_id(action.name, type_.noun),
        .method = action.method,
        .path = item_path_ + "/" + action.name,
        .summary = action.summary,
        .access = action.access,
        .handler = action.handler,
        .result = action.result.empty() ? resource_spec_ : make_schema_spec("", action.result)};
    (is_read ? operation.query : operation.body) = action.parameters;
    operations_.push_back(std::move(operation));
  }

  const ResourceType& type_;
  std::string collection_name_;
  std::string collection_path_;
  std::string item_path_;
  OperationAccess access_;
  FieldSpec resource_spec_;
  std::vector<ApiOperation> operations_;
};

}  // namespace

std::vector<ApiOperation> make_resource_operations(const ResourceType& type) {
  return OperationFactory(type).make_operations();
}

FieldSpec make_declaration_spec(const ResourceType& type) {
  FieldSpecs specs = type.get_name_specs();
  for (FieldSpec& spec : type.get_setting_specs()) {
    spec.flags = spec.flags | FieldFlag::omittable;
    specs.push_back(std::move(spec));
  }
  return make_schema_spec(get_schema_name(type) + "Declaration", std::move(specs));
}

}  // namespace ipsecgw
