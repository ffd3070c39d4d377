#include "control_plane/api/openapi.h"

#include <absl/strings/ascii.h>

#include "control_plane/api/api_call.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

enum class MessageKind { request, response };

struct TypeSchema {
  const char* json_type;
  const char* unit = nullptr;
};

TypeSchema get_type_schema(FieldType type) {
  constexpr auto schemas = std::to_array<TypeSchema>({{"string"},
                                                      {"integer"},
                                                      {"number"},
                                                      {"boolean"},
                                                      {"integer", "bits per second"},
                                                      {"integer", "packets per second"},
                                                      {"integer", "seconds"},
                                                      {"object"}});
  return schemas.at(static_cast<std::size_t>(type));
}

std::string describe_field(const FieldSpec& spec, MessageKind kind) {
  std::string text = spec.description + ".";
  if (const char* unit = get_type_schema(spec.type).unit) {
    text +=
        fmt::format(" In {}{}.", unit, kind == MessageKind::request ? ", or text with a unit" : "");
  }
  // Generated clients send the value of the keyword "default" for a field that their user omits,
  // which would overwrite the stored value in an update. So only the text states it.
  if (kind == MessageKind::request && !spec.default_value.is_null()) {
    text += fmt::format(" Default: {}.", spec.default_value.dump());
  }
  if (spec.has_flag(FieldFlag::operator_write)) text += " Only an operator can change it.";
  if (spec.has_flag(FieldFlag::operator_read)) text += " Only an operator sees it.";
  return text;
}

Json make_string_parameter(const char* name, const char* location, const char* description) {
  return {{"name", name},
          {"in", location},
          {"description", description},
          {"required", std::string_view(location) == "path"},
          {"schema", {{"type", "string"}}}};
}

class DocumentBuilder {
 public:
  Json build_document() && {
    Json document{{"openapi", "3.0.3"},
                  {"info", {{"title", "ipsecgw"}, {"version", "1"}}},
                  {"security", Json::array({{{"token", Json::array()}}})}};
    for (const ApiOperation& operation : get_api_operations()) {
      document["paths"][operation.path][absl::AsciiStrToLower(operation.method)] =
          describe_operation(operation);
    }
    Json& components = document["components"];
    Json& error = components["responses"]["Error"];
    error["description"] = "An RFC 9457 problem document.";
    error["content"]["application/problem+json"]["schema"] =
        make_schema(make_problem_spec(), MessageKind::response);
    components["securitySchemes"]["token"] = {{"type", "http"}, {"scheme", "bearer"}};
    components["schemas"] = std::move(schemas_);
    return document;
  }

 private:
  Json make_object_schema(const FieldSpecs& members, MessageKind kind) {
    Json schema{{"type", "object"}};
    for (const FieldSpec& member : members) {
      schema["properties"][member.name] = make_schema(member, kind);
      if (!member.has_flag(FieldFlag::omittable) &&
          (kind == MessageKind::response || member.has_flag(FieldFlag::required))) {
        schema["required"].push_back(member.name);
      }
    }
    // A later release may add fields to a response.
    if (kind == MessageKind::request) schema["additionalProperties"] = false;
    return schema;
  }

  Json make_element_schema(const FieldSpec& spec, MessageKind kind) {
    if (spec.type != FieldType::object) {
      Json schema{{"type", get_type_schema(spec.type).json_type}};
      if (schema["type"] == "integer") schema["format"] = "int64";
      if (kind == MessageKind::response || spec.type == FieldType::text) return schema;
      return {{"oneOf", Json::array({schema, Json{{"type", "string"}}})}};
    }
    Json schema = make_object_schema(spec.members, kind);
    if (spec.value_name.empty()) return schema;
    schemas_[spec.value_name] = std::move(schema);
    return {{"$ref", "#/components/schemas/" + spec.value_name}};
  }

  Json make_schema(const FieldSpec& spec, MessageKind kind) {
    Json schema = make_element_schema(spec, kind);
    if (spec.has_flag(FieldFlag::list)) schema = {{"type", "array"}, {"items", schema}};
    if (kind == MessageKind::response && spec.has_flag(FieldFlag::nullable)) {
      schema["nullable"] = true;
    }
    if (!spec.description.empty()) schema["description"] = describe_field(spec, kind);
    return schema;
  }

  Json list_parameters(const ApiOperation& operation) {
    Json parameters = Json::array();
    for (const char* name : {"tenant", "name"}) {
      if (operation.path.find(fmt::format("{{{}}}", name)) == std::string::npos) continue;
      parameters.push_back(make_string_parameter(name, "path", "Letter case is ignored."));
    }
    for (const FieldSpec& spec : operation.query) {
      parameters.push_back({{"name", spec.name},
                            {"in", "query"},
                            {"required", spec.has_flag(FieldFlag::required)},
                            {"schema", make_schema(spec, MessageKind::request)}});
    }
    const bool is_read = operation.method == "GET";
    if (!is_read) {
      parameters.push_back(make_string_parameter(
          idempotency_key_header, "header", "A request is applied at most once under one key."));
    }
    if (!operation.is_conditional) return parameters;
    constexpr const char* tag_description = "The ETag of an earlier response.";
    if (!is_read)
      parameters.push_back(make_string_parameter("If-Match", "header", tag_description));
    parameters.push_back(make_string_parameter("If-None-Match", "header", tag_description));
    return parameters;
  }

  Json describe_responses(const ApiOperation& operation) {
    Json responses{{"default", {{"$ref", "#/components/responses/Error"}}}};
    Json& success = responses[std::to_string(static_cast<unsigned>(operation.success_status))];
    success["description"] = "Success.";
    if (operation.success_status == HttpStatus::no_content) return responses;
    success["content"]["application/json"]["schema"] =
        make_schema(operation.result, MessageKind::response);
    if (operation.is_conditional || operation.success_status == HttpStatus::created) {
      success["headers"]["ETag"] = {{"required", true}, {"schema", {{"type", "string"}}}};
    }
    if (operation.method != "GET" && !operation.has_raw_body) {
      responses["204"]["description"] =
          "The change was applied, and a later one removed its result.";
    }
    if (operation.path.ends_with("/move")) {
      responses["202"]["description"] =
          "The move is stored and continues. Repeat the request to wait.";
    }
    if (operation.is_conditional && operation.method == "GET") {
      responses["304"]["description"] = "The resource still has the ETag of If-None-Match.";
    }
    return responses;
  }

  Json describe_operation(const ApiOperation& operation) {
    const ResourceType* type = operation.resource_type;
    Json json{{"operationId", operation.id},
              {"summary", operation.summary},
              {"tags", Json::array({type == nullptr ? "cluster" : type->noun})},
              {"x-operator-only", operation.access == OperationAccess::operator_only},
              {"parameters", list_parameters(operation)},
              {"responses", describe_responses(operation)}};
    if (!operation.body.empty()) {
      json["requestBody"]["content"]["application/json"]["schema"] =
          make_object_schema(operation.body, MessageKind::request);
    }
    return json;
  }

  Json schemas_;
};

Expected<void> get_openapi_document(ApiCall& call) {
  static const HttpResponse response = make_json_response(HttpStatus::ok, make_openapi_document());
  RETURN_IF_ERROR(call.finish_reading());
  call.send_response(response);
  return {};
}

}  // namespace

Json make_openapi_document() { return DocumentBuilder().build_document(); }

ApiOperation make_openapi_operation() {
  return {.id = "get_openapi_document",
          .method = "GET",
          .path = "/v1/openapi.json",
          .summary = "Show this document",
          .access = OperationAccess::tenant,
          .handler = get_openapi_document,
          .result = make_schema_spec("", {})};
}

}  // namespace ipsecgw
