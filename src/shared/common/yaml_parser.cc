// parse_yaml_document() on libyaml. See journal/yaml-parser.md.
#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <iconv.h>
#include <yaml.h>

#include <nlohmann/json.hpp>
#include <optional>

#include "shared/common/document.h"
#include "shared/common/file.h"
#include "shared/common/text.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

tl::unexpected<Error> make_line_error(std::size_t line_index, std::string_view cause) {
  return make_error(ErrorCode::invalid_argument, "line {}: {}", line_index + 1, cause);
}

std::string copy_name(const yaml_char_t* name) {
  return name == nullptr ? "" : reinterpret_cast<const char*>(name);
}

// Returns text as UTF-8 with line feeds as its only line ends.
Expected<std::string> decode_source(std::string text) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    std::string decoded(2 * text.size(), '\0');
    auto [input, input_size] = std::pair(text.data(), text.size());
    auto [output, free_size] = std::pair(decoded.data(), decoded.size());
    const std::shared_ptr<void> converter(iconv_open("UTF-8", "UTF-16"), iconv_close);
    if (iconv(converter.get(), &input, &input_size, &output, &free_size) != 0) {
      return make_error(ErrorCode::invalid_argument, "invalid UTF-16 at byte {}",
                        text.size() - input_size);
    }
    text = decoded.substr(0, decoded.size() - free_size);
  }
  absl::StrReplaceAll({{"\r\n", "\n"}, {"\r", "\n"}}, &text);
  return text;
}

// The checks and explanations that need the text, which libyaml's events do not have.
class SourceLines {
 public:
  // Keeps views of source.
  explicit SourceLines(const std::string& source) {
    for (const auto line : absl::StrSplit(source, '\n')) {
      lines_.emplace_back(line.data(), line.size());
    }
  }

  [[nodiscard]] std::size_t get_indentation(std::size_t line_index) const {
    return lines_.at(line_index).find_first_not_of(' ');
  }

  // These characters end a line in YAML 1.1, but are text in YAML 1.2 and in editors.
  [[nodiscard]] Expected<void> check_line_separators() const {
    for (std::size_t index = 0; index < lines_.size(); ++index) {
      for (const auto& [character, code] :
           {std::pair{"\u0085", "0085"}, {"\u2028", "2028"}, {"\u2029", "2029"}}) {
        if (lines_[index].find(character) == std::string_view::npos) continue;
        return make_line_error(
            index, fmt::format("U+{0} is ambiguous; write it as \\u{0} in double quotes", code));
      }
    }
    return {};
  }

  // YAML requires this and libyaml does not, so any later quote would close an unclosed string.
  [[nodiscard]] Expected<void> check_indentation(const yaml_event_t& quoted_scalar,
                                                 std::size_t min_indentation) const {
    const std::size_t first_index = quoted_scalar.start_mark.line;
    for (std::size_t index = first_index + 1; index <= quoted_scalar.end_mark.line; ++index) {
      const std::string_view text = trim_whitespace(lines_.at(index));
      if (get_indentation(index) < min_indentation && text != "\"" && text != "'") {
        return make_line_error(first_index, unclosed_string_cause);
      }
    }
    return {};
  }

  [[nodiscard]] tl::unexpected<Error> describe_error(const yaml_parser_t& parser) const {
    if (parser.error == YAML_READER_ERROR) {
      const auto next_line = std::ranges::upper_bound(
          lines_, lines_[0].data() + parser.problem_offset, {}, &std::string_view::data);
      return make_line_error(next_line - lines_.begin() - 1,
                             "the text is not UTF-8, or has a control character");
    }
    const std::string_view context = parser.context != nullptr ? parser.context : "";
    const std::string_view problem = parser.problem != nullptr ? parser.problem : "out of memory";
    if (context.ends_with("quoted scalar") && problem.starts_with("found unexpected")) {
      return make_line_error(parser.context_mark.line, unclosed_string_cause);
    }
    const yaml_mark_t& mark =
        context.ends_with("simple key") ? parser.context_mark : parser.problem_mark;
    const std::size_t error_index = std::min(mark.line, lines_.size() - 1);
    // Such a line is a valid scalar, so the parser may fail only at a later one.
    for (std::size_t index = 0; index <= error_index; ++index) {
      const std::string_view line = trim_whitespace(lines_[index]);
      if (line.starts_with("\u00a0") || line.find(":\u00a0") < line.find_first_of("#\"'")) {
        return make_line_error(index, "expected a space, got a no-break space");
      }
    }
    if (lines_[error_index].find('\t') < lines_[error_index].find_first_not_of("- \t")) {
      return make_line_error(error_index, "expected spaces as indentation, got a tab");
    }
    return make_error(
        ErrorCode::invalid_argument,
        "line {}, column {}: {}{}; check the indentation, and put single quotes around a value "
        "that starts with punctuation or contains ': ' or '\\'",
        error_index + 1, mark.column + 1, problem,
        context.empty() || parser.context_mark.line == error_index
            ? ""
            : fmt::format(" {} from line {}", context, parser.context_mark.line + 1));
  }

 private:
  static constexpr std::string_view unclosed_string_cause =
      "a string has no closing quote, or its further lines are not indented";

  std::vector<std::string_view> lines_;
};

// Builds a value from libyaml's events.
class ValueBuilder {
 public:
  ValueBuilder(const SourceLines& source, std::size_t max_copied_size, bool has_null_sections)
      : source_(source), max_copied_size_(max_copied_size), has_null_sections_(has_null_sections) {}

  [[nodiscard]] Json take_root() { return std::move(root_); }

  [[nodiscard]] Expected<void> handle_event(const yaml_event_t& event) {
    if (event.type == YAML_SCALAR_EVENT &&
        (event.data.scalar.style == YAML_SINGLE_QUOTED_SCALAR_STYLE ||
         event.data.scalar.style == YAML_DOUBLE_QUOTED_SCALAR_STYLE)) {
      RETURN_IF_ERROR(source_.check_indentation(event, get_min_indentation()));
    }
    const Expected<void> status = dispatch_event(event);
    if (status) return {};
    return make_line_error(event.start_mark.line, status.error().message);
  }

 private:
  static constexpr std::size_t node_size = sizeof(Json);

  struct Node {
    std::string anchor;
    Json value;
    std::size_t size = node_size;  // Of its scalars, plus node_size for each node in it.
    std::size_t height = 0;        // Levels of nesting in it.
  };

  struct Collection {
    Node node;
    bool is_flow = false;
    std::size_t min_indentation = 0;  // Of the further lines of a scalar in it.
    std::optional<std::string> pending_key;
  };

  static constexpr const char* merge_key = "<<";

  Expected<void> dispatch_event(const yaml_event_t& event) {
    switch (event.type) {
      case YAML_SCALAR_EVENT:
        return add_scalar(event);
      case YAML_ALIAS_EVENT:
        return add_alias(copy_name(event.data.alias.anchor));
      case YAML_SEQUENCE_START_EVENT:
        RETURN_IF_ERROR(check_tag(event.data.sequence_start.tag, {YAML_SEQ_TAG}));
        return open_collection({copy_name(event.data.sequence_start.anchor), Json::array()},
                               event.data.sequence_start.style == YAML_FLOW_SEQUENCE_STYLE,
                               source_.get_indentation(event.end_mark.line));
      case YAML_MAPPING_START_EVENT:
        RETURN_IF_ERROR(check_tag(event.data.mapping_start.tag, {YAML_MAP_TAG}));
        return open_collection({copy_name(event.data.mapping_start.anchor), Json::object()},
                               event.data.mapping_start.style == YAML_FLOW_MAPPING_STYLE,
                               event.end_mark.column);
      case YAML_SEQUENCE_END_EVENT:
      case YAML_MAPPING_END_EVENT:
        return close_collection();
      default:
        return {};
    }
  }

  // Other tags, such as !Ref, !vault and !!binary, ask for a conversion that nothing here performs.
  static Expected<void> check_tag(const yaml_char_t* tag,
                                  std::initializer_list<std::string_view> known_tags) {
    if (tag == nullptr || std::ranges::count(known_tags, copy_name(tag)) > 0) return {};
    return make_error(ErrorCode::invalid_argument,
                      "unsupported YAML tag; put quotes around a value that starts with '!'");
  }

  [[nodiscard]] std::size_t get_min_indentation() const {
    return collections_.empty() ? 0 : collections_.back().min_indentation;
  }

  Expected<void> add_scalar(const yaml_event_t& event) {
    const auto& scalar = event.data.scalar;
    RETURN_IF_ERROR(
        check_tag(scalar.tag, {YAML_STR_TAG, YAML_INT_TAG, YAML_FLOAT_TAG, YAML_BOOL_TAG}));
    const std::string_view text(reinterpret_cast<const char*>(scalar.value), scalar.length);
    Node node{copy_name(scalar.anchor), text, node_size + text.size()};
    if (scalar.style != YAML_PLAIN_SCALAR_STYLE) return add_node(std::move(node));
    if (text.empty()) {
      if (collections_.empty()) return {};  // A document without content.
      // The key may be a part of a secret, so no later error must name it.
      if (collections_.back().is_flow) {
        return make_error(ErrorCode::invalid_argument,
                          "expected 'key: value' before column {}; put quotes around a value "
                          "that contains ',' or starts with punctuation",
                          event.start_mark.column + 1);
      }
      node.value = has_null_sections_ && collections_.size() == 1 ? Json() : Json::array();
    } else if (scalar.tag == nullptr &&
               (text == "~" || text == "null" || text == "Null" || text == "NULL")) {
      node.value = nullptr;
    }
    return add_node(std::move(node));
  }

  Expected<void> add_alias(const std::string& anchor) {
    const auto entry = anchored_nodes_.find(anchor);
    if (entry == anchored_nodes_.end()) {
      return make_error(ErrorCode::invalid_argument,
                        "an alias must follow the value that it names; put quotes around a value "
                        "that starts with '*'");
    }
    ASSIGN_OR_RETURN(Node node, copy_node(entry->second));
    return add_node(std::move(node));
  }

  Expected<Node> copy_node(const Node& node) {
    copied_size_ += node.size;
    RETURN_IF_ERROR(check_document_size(copied_size_, max_copied_size_));
    return Node{.value = node.value, .size = node.size, .height = node.height};
  }

  // column is that of the keys or dashes of a block collection.
  Expected<void> open_collection(Node node, bool is_flow, std::size_t column) {
    node.height = 1;
    collections_.push_back(
        {std::move(node), is_flow, is_flow ? get_min_indentation() : column + 1});
    return check_document_depth(collections_.size());
  }

  Expected<void> close_collection() {
    Node node = std::move(collections_.back().node);
    collections_.pop_back();
    if (node.value.contains(merge_key)) RETURN_IF_ERROR(merge_mappings(node.value));
    return add_node(std::move(node));
  }

  // A mapping's own keys take precedence, and then those of the earlier merged mappings.
  static Expected<void> merge_mappings(Json& mapping) {
    Json sources = std::move(mapping[merge_key]);
    mapping.erase(merge_key);
    if (!sources.is_array() || sources.empty()) sources = Json::array({std::move(sources)});
    for (Json& source : sources) {
      if (!source.is_object()) {
        return make_error(ErrorCode::invalid_argument,
                          "the preceding '<<' needs a mapping or a list of mappings");
      }
      mapping.get_ref<Json::object_t&>().merge(source.get_ref<Json::object_t&>());
    }
    return {};
  }

  Expected<void> add_node(Node node) {
    RETURN_IF_ERROR(check_document_depth(collections_.size() + node.height));
    if (!node.anchor.empty()) {
      ASSIGN_OR_RETURN(anchored_nodes_[node.anchor], copy_node(node));
    }
    if (collections_.empty()) {
      if (std::exchange(root_, std::move(node.value)).is_null()) return {};
      return make_error(ErrorCode::invalid_argument,
                        "expected one YAML document, got the end of a second one");
    }
    auto& [parent, is_flow, min_indentation, pending_key] = collections_.back();
    parent.size += node.size;
    parent.height = std::max(parent.height, node.height + 1);
    if (parent.value.is_array()) {
      parent.value.push_back(std::move(node.value));
    } else if (pending_key) {
      parent.value[*std::exchange(pending_key, std::nullopt)] = std::move(node.value);
    } else {
      ASSIGN_OR_RETURN(pending_key, get_new_key(parent.value, node.value));
    }
    return {};
  }

  static Expected<std::string> get_new_key(const Json& mapping, const Json& key) {
    if (!key.is_string()) {
      return make_error(ErrorCode::invalid_argument,
                        "a key must be a string; put quotes around a value that starts with "
                        "punctuation");
    }
    const auto& name = key.get_ref<const std::string&>();
    if (!mapping.contains(name)) return name;
    return make_error(ErrorCode::invalid_argument, "duplicate key {}", quote_text(name));
  }

  const SourceLines& source_;
  std::size_t max_copied_size_;
  bool has_null_sections_;  // Whether a top-level key without a value gets null.
  Json root_;
  std::vector<Collection> collections_;  // Those that are open, outermost first.
  absl::flat_hash_map<std::string, Node> anchored_nodes_;
  std::size_t copied_size_ = 0;
};

Expected<Json> parse_yaml(std::string_view text, std::size_t max_size, bool has_null_sections) {
  RETURN_IF_ERROR(check_document_size(text.size(), max_size));
  ASSIGN_OR_RETURN(const std::string source, decode_source(std::string(text)));
  const SourceLines lines(source);
  RETURN_IF_ERROR(lines.check_line_separators());

  yaml_parser_t parser;
  IPSECGW_CHECK(yaml_parser_initialize(&parser) == 1, "out of memory");
  const absl::Cleanup parser_deleter = [&] { yaml_parser_delete(&parser); };
  yaml_parser_set_input_string(&parser, reinterpret_cast<const yaml_char_t*>(source.data()),
                               source.size());
  ValueBuilder builder(lines, max_size, has_null_sections);
  while (true) {
    yaml_event_t event;
    if (yaml_parser_parse(&parser, &event) != 1) return lines.describe_error(parser);
    const absl::Cleanup event_deleter = [&] { yaml_event_delete(&event); };
    if (event.type == YAML_STREAM_END_EVENT) return builder.take_root();
    RETURN_IF_ERROR(builder.handle_event(event));
  }
}

}  // namespace

Expected<Json> parse_yaml_document(std::string_view text, std::size_t max_size) {
  return parse_yaml(text, max_size, /*has_null_sections=*/false);
}

Expected<Json> parse_yaml_sections(std::string_view text, std::size_t max_size) {
  return parse_yaml(text, max_size, /*has_null_sections=*/true);
}

Expected<Json> load_yaml_document(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_binary_file(path, max_document_size));
  Expected<Json> document = parse_yaml_document(text);
  if (!document) {
    document.error().message.insert(0, path.string() + ": ");
  } else if (document->is_null()) {
    return make_error(ErrorCode::invalid_argument, "{} is empty", path.string());
  }
  return document;
}

}  // namespace ipsecgw
