// The description of a JSON field. The OpenAPI document and the CLI's options are derived from it.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace ipsecgw {

// A response has a rate or duration as a number. A request may also have it as text with a unit.
enum class FieldType { text, integer, number, boolean, bit_rate, packet_rate, duration, object };

enum class FieldFlag : std::uint32_t {
  none = 0,
  list = 1U << 0U,
  required = 1U << 1U,        // In a request, except an update.
  nullable = 1U << 2U,        // A response may have null.
  omittable = 1U << 3U,       // A response may lack the field.
  immutable = 1U << 4U,       // Only a creation sets it.
  filter = 1U << 5U,          // A list takes it as a query parameter.
  operator_write = 1U << 6U,  // A tenant's token cannot change it.
  operator_read = 1U << 7U,   // A tenant's token does not see it.
  secret = 1U << 8U,          // Only an export with secrets has it. The CLI reads a one-line file.
  hashed = 1U << 9U,          // With secret: the getter returns a hash, so no export has it.
  file = 1U << 10U,           // The CLI reads it from a text file, named by --NAME-file.
  // Another encoding of the previous field. An export has it only if that one is null.
  alternative = 1U << 11U,
};

[[nodiscard]] constexpr FieldFlag operator|(FieldFlag left, FieldFlag right) {
  return FieldFlag{static_cast<std::uint32_t>(left) | static_cast<std::uint32_t>(right)};
}

struct FieldSpec {
  std::string name;
  FieldType type = FieldType::text;
  std::string description;  // One line without a final period.
  FieldFlag flags = FieldFlag::none;
  // The placeholder in the CLI's help, such as "PREFIX", or the only values, as in "up|down".
  // For an object, the name of its schema.
  std::string value_name;
  nlohmann::json default_value;  // Applies in a creation. In the form that responses use.
  std::string option;            // Replaces the CLI option that is derived from name.
  std::vector<FieldSpec> members;

  // Returns whether the field has any of the flags in mask.
  [[nodiscard]] bool has_flag(FieldFlag mask) const {
    return (static_cast<std::uint32_t>(flags) & static_cast<std::uint32_t>(mask)) != 0;
  }
};

using FieldSpecs = std::vector<FieldSpec>;

[[nodiscard]] inline FieldSpec make_object_spec(std::string name, std::string description,
                                                FieldFlag flags, FieldSpecs members) {
  return {.name = std::move(name),
          .type = FieldType::object,
          .description = std::move(description),
          .flags = flags,
          .members = std::move(members)};
}

// Returns an object that the OpenAPI document defines once, as schema_name.
[[nodiscard]] inline FieldSpec make_schema_spec(std::string schema_name, FieldSpecs members) {
  return {.type = FieldType::object,
          .value_name = std::move(schema_name),
          .members = std::move(members)};
}

// Returns the form of every list response.
[[nodiscard]] inline FieldSpec make_page_spec(FieldSpec item) {
  item.name = "items";
  item.flags = FieldFlag::list;
  return make_schema_spec(
      item.value_name + "Page",
      {item,
       {"next_page_token", FieldType::text, "The page_token of the next page, if there is one",
        FieldFlag::nullable}});
}

}  // namespace ipsecgw
