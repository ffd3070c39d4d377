// format_yaml_document() on libyaml.
#include <yaml.h>

#include <nlohmann/json.hpp>

#include "shared/common/document.h"

namespace ipsecgw {
namespace {

using OrderedJson = nlohmann::ordered_json;

class Emitter {
 public:
  Emitter() {
    IPSECGW_CHECK(yaml_emitter_initialize(&emitter_) == 1, "out of memory");
    yaml_emitter_set_width(&emitter_, -1);
    yaml_emitter_set_output(&emitter_, append_text, &text_);
  }
  Emitter(const Emitter&) = delete;
  Emitter& operator=(const Emitter&) = delete;
  ~Emitter() { yaml_emitter_delete(&emitter_); }

  Expected<std::string> format_document(const OrderedJson& document) && {
    emit_event(yaml_stream_start_event_initialize, YAML_UTF8_ENCODING);
    emit_event(yaml_document_start_event_initialize, nullptr, nullptr, nullptr, implicit);
    emit_value(document, /*depth=*/0);
    emit_event(yaml_document_end_event_initialize, implicit);
    emit_event(yaml_stream_end_event_initialize);
    if (has_failed_) return make_error(ErrorCode::invalid_argument, "a value is not UTF-8 text");
    return std::move(text_);
  }

 private:
  static constexpr int implicit = 1;  // Omits a document marker or a tag.
  static constexpr int min_flow_mapping_depth = 3;

  static int append_text(void* text, unsigned char* data, std::size_t size) {
    static_cast<std::string*>(text)->append(reinterpret_cast<char*>(data), size);
    return 1;
  }

  void emit_event(auto initialize_event, auto... arguments) {
    yaml_event_t event;
    has_failed_ = has_failed_ || initialize_event(&event, arguments...) != 1 ||
                  yaml_emitter_emit(&emitter_, &event) != 1;
  }

  void emit_scalar(const std::string& text, yaml_scalar_style_t style) {
    emit_event(yaml_scalar_event_initialize, nullptr, nullptr,
               reinterpret_cast<const yaml_char_t*>(text.data()), static_cast<int>(text.size()),
               implicit, implicit, style);
  }

  void emit_value(const OrderedJson& value, int depth) {
    if (value.is_array()) {
      const bool is_flow = value.empty() || value.front().is_primitive();
      emit_event(yaml_sequence_start_event_initialize, nullptr, nullptr, implicit,
                 is_flow ? YAML_FLOW_SEQUENCE_STYLE : YAML_BLOCK_SEQUENCE_STYLE);
      for (const OrderedJson& element : value) emit_value(element, depth + 1);
      emit_event(yaml_sequence_end_event_initialize);
    } else if (value.is_object()) {
      const bool is_flow = depth >= min_flow_mapping_depth;
      emit_event(yaml_mapping_start_event_initialize, nullptr, nullptr, implicit,
                 is_flow ? YAML_FLOW_MAPPING_STYLE : YAML_BLOCK_MAPPING_STYLE);
      for (const auto& entry : value.items()) {
        emit_scalar(entry.key(), YAML_ANY_SCALAR_STYLE);
        emit_value(entry.value(), depth + 1);
      }
      emit_event(yaml_mapping_end_event_initialize);
    } else if (value.is_string()) {
      const auto& text = value.get_ref<const std::string&>();
      emit_scalar(text, text.starts_with("-----BEGIN ") && text.ends_with("-----\n")
                            ? YAML_LITERAL_SCALAR_STYLE
                            : YAML_DOUBLE_QUOTED_SCALAR_STYLE);
    } else {
      emit_scalar(value.dump(), YAML_PLAIN_SCALAR_STYLE);
    }
  }

  yaml_emitter_t emitter_{};
  std::string text_;
  bool has_failed_ = false;
};

}  // namespace

Expected<std::string> format_yaml_document(const OrderedJson& document) {
  return Emitter().format_document(document);
}

}  // namespace ipsecgw
