// Binds JSON fields to a stored record. Creation, update, responses, filters, apply and export all
// use these bindings.
//
//   FieldTable<proto::TunnelRecord> fields;
//   fields.add_setting({"mtu", FieldType::integer, "Largest inner packet"}, "mtu",
//                      IntegerParser<std::uint32_t>{576, 9000},
//                      &proto::TunnelRecord::set_mtu, &proto::TunnelRecord::mtu);
#pragma once

#include <functional>

#include "control_plane/api/access/principal.h"
#include "control_plane/api/fields/field_spec.h"
#include "control_plane/api/fields/value_parsers.h"
#include "control_plane/store/controller_context.h"

namespace ipsecgw {

using RecordMessage = google::protobuf::Message;

// The environment of a setter. A setter reports invalid input with body.reject_field().
struct FieldInput {
  FieldReader& body;
  const ControllerContext& context;
  const Principal& principal;
  proto::AdminRequest& request;
  const RecordMessage* current_record = nullptr;  // Null in a creation.
  // In a creation, 32 unpredictable bytes that every repeat of the request has. A secret that the
  // response shows is derived from them, so that the response to a repeat has the stored one.
  ByteSpan request_secret;
  // The body is a declaration of apply. It may be an export, which repeats stored values.
  bool is_declaration = false;
  // Merged into the response to a creation. See FieldTable::add_creation_result().
  nlohmann::json creation_results = nlohmann::json::object();
  // A setter that relies on current_record sets it. The update then fails if that has changed.
  bool depends_on_current_record = false;
  // The parts of the record that setters have changed, besides their fields' record_path.
  std::vector<std::string> further_paths;
};

struct ResourceField {
  FieldSpec spec;
  std::string record_path;  // The part of the record that it sets, as in a FieldMask.
  // Null unless the field is a setting. Called only if input.body has the field.
  std::function<void(RecordMessage&, FieldInput&)> read_value;
  // May be null. Called in a creation that omits the field.
  std::function<void(RecordMessage&, FieldInput&)> set_default;
  // Null if only the response to a creation has the field.
  std::function<nlohmann::json(const RecordMessage&, const ControllerContext&)> get_value;
  // May be null. Returns a default that depends on the record's other fields.
  std::function<nlohmann::json(const RecordMessage&, const ControllerContext&)> get_default;
  // May be null. Returns whether the value is a limit that an operator has set. A tenant's token
  // then can neither change it nor delete the resource.
  std::function<nlohmann::json(const RecordMessage&, const ControllerContext&)> is_locked;

  [[nodiscard]] bool is_setting() const { return read_value != nullptr; }
};

// A parser is one of FieldReader's. A setter is callable as (Record&, Value) or as
// (Record&, Value, FieldInput&); in an update, the record has only its identity and the earlier
// fields of the request. A getter is callable as (const Record&) or as
// (const Record&, const ControllerContext&), and returns a value that converts to JSON and that the
// parser accepts. Fields are read in the order of their addition.
template <typename Record>
class FieldTable {
 public:
  // Adds a field that only responses have.
  template <typename Getter>
  void add_status(const FieldSpec& spec, Getter getter) {
    fields_.push_back({.spec = spec, .get_value = bind_getter(getter)});
  }

  template <typename Parser, typename Setter, typename Getter>
  void add_setting(const FieldSpec& spec, std::string record_path, Parser parser, Setter setter,
                   Getter getter) {
    ResourceField field{spec, std::move(record_path), {}, {}, bind_getter(getter)};
    field.read_value = [name = spec.name, parser, setter](RecordMessage& record,
                                                          FieldInput& input) {
      if (auto value = input.body.read_optional(name, parser)) {
        call_setter(setter, record, std::move(*value), input);
      }
    };
    if (!spec.default_value.is_null()) {
      FieldReader defaults(nlohmann::json{{spec.name, spec.default_value}});
      field.set_default = [value = defaults.read_required(spec.name, parser), setter](
                              RecordMessage& record, FieldInput& input) {
        call_setter(setter, record, value, input);
      };
    }
    fields_.push_back(std::move(field));
  }

  // parser reads one element, and setter takes a std::vector of them.
  template <typename Parser, typename Setter, typename Getter>
  void add_list_setting(FieldSpec spec, std::string record_path, ListSizeRange size_range,
                        Parser parser, Setter setter, Getter getter) {
    spec.flags = spec.flags | FieldFlag::list;
    const auto read_value = [=, name = spec.name](RecordMessage& record, FieldInput& input) {
      auto values = read_bounded_list(input.body, name, size_range, parser);
      if (input.body.get_status()) call_setter(setter, record, std::move(values), input);
    };
    fields_.push_back(
        {std::move(spec), std::move(record_path), read_value, {}, bind_getter(getter)});
  }

  // Gives the last field a computed default. set_value is callable as (Record&, FieldInput&).
  template <typename Function>
  void set_computed_default(Function set_value) {
    fields_.back().set_default = [set_value](RecordMessage& record, FieldInput& input) {
      set_value(static_cast<Record&>(record), input);
    };
  }

  // Gives the last field a default that getter derives from the record's earlier fields.
  template <typename Setter, typename Getter>
  void set_derived_default(Setter setter, Getter getter) {
    set_computed_default([=](Record& record, FieldInput& input) {
      call_setter(setter, record, getter(record), input);
    });
    fields_.back().get_default = bind_getter(getter);
  }

  // Sets ResourceField::is_locked of the last field.
  void set_lock(bool (*is_locked)(const Record&)) {
    fields_.back().is_locked = bind_getter(is_locked);
  }

  // Adds a field that only the response to a creation has, such as a generated secret.
  // generate_value is callable as (Record&, FieldInput&), and returns the field's value.
  template <typename Function>
  void add_creation_result(const FieldSpec& spec, Function generate_value) {
    fields_.push_back({spec});
    set_computed_default([name = spec.name, generate_value](Record& record, FieldInput& input) {
      input.creation_results[name] = generate_value(record, input);
    });
  }

  // Adds the fields of a message in the record, which record_path names.
  template <typename Part>
  void add_embedded_fields(const FieldTable<Part>& part_fields, const std::string& record_path,
                           Part* (Record::*get_mutable_part)(),
                           const Part& (Record::*get_part)() const) {
    for (ResourceField field : part_fields.get_fields()) {
      field.record_path.insert(0, record_path + ".");
      for (auto* function : {&field.read_value, &field.set_default}) {
        if (!*function) continue;
        *function = [=, inner = *function](RecordMessage& record, FieldInput& input) {
          std::size_t index = input.further_paths.size();
          inner(*(static_cast<Record&>(record).*get_mutable_part)(), input);
          for (; index < input.further_paths.size(); ++index) {
            input.further_paths[index].insert(0, record_path + ".");
          }
        };
      }
      for (auto* function : {&field.get_value, &field.get_default, &field.is_locked}) {
        if (!*function) continue;
        *function = [=, inner = *function](const RecordMessage& record,
                                           const ControllerContext& context) {
          return inner((static_cast<const Record&>(record).*get_part)(), context);
        };
      }
      fields_.push_back(std::move(field));
    }
  }

  [[nodiscard]] const std::vector<ResourceField>& get_fields() const { return fields_; }

 private:
  template <typename Getter>
  static auto bind_getter(Getter getter) {
    return [getter](const RecordMessage& record,
                    [[maybe_unused]] const ControllerContext& context) -> nlohmann::json {
      if constexpr (std::invocable<Getter, const Record&>) {
        return std::invoke(getter, static_cast<const Record&>(record));
      } else {
        return getter(static_cast<const Record&>(record), context);
      }
    };
  }

  template <typename Setter, typename Value>
  static void call_setter(const Setter& setter, RecordMessage& record, Value value,
                          [[maybe_unused]] FieldInput& input) {
    if constexpr (std::invocable<Setter, Record&, Value>) {
      std::invoke(setter, static_cast<Record&>(record), std::move(value));
    } else {
      setter(static_cast<Record&>(record), std::move(value), input);
    }
  }

  std::vector<ResourceField> fields_;
};

// Returns value, or null if is_present is false.
template <typename Value>
[[nodiscard]] nlohmann::json make_nullable(bool is_present, const Value& value) {
  return is_present ? nlohmann::json(value) : nlohmann::json();
}

[[nodiscard]] inline nlohmann::json make_null_if_zero(std::uint64_t value) {
  return make_nullable(value != 0, value);
}

}  // namespace ipsecgw
