#include "shared/common/document.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <yaml-cpp/eventhandler.h>
#include <yaml-cpp/exceptions.h>
#include <yaml-cpp/parser.h>

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <sstream>

#include "shared/common/text.h"

namespace ipsecgw {
namespace {

using Json = nlohmann::json;

tl::unexpected<Error> make_size_error(std::size_t max_size) {
  return make_error(ErrorCode::invalid_argument, "the document exceeds the limit of {} bytes",
                    max_size);
}

tl::unexpected<Error> make_depth_error() {
  return make_error(ErrorCode::invalid_argument, "nesting exceeds the limit of {} levels",
                    max_document_depth);
}

// Returns the library's message without its ID and the input that it quotes, which may be a secret.
std::string_view describe_json_error(const Json::exception& error) {
  std::string_view message = error.what();
  message.remove_prefix(message.find(' ') + 1);
  return message.substr(0, std::min(message.find("; last read"), message.find(" parsing '")));
}

// A SAX handler that checks what Json::parse() does not: nesting depth and duplicate keys.
class JsonValidator final : public nlohmann::json_sax<Json> {
 public:
  [[nodiscard]] const Expected<void>& get_status() const { return status_; }

  bool null() override { return true; }
  bool boolean(bool /*value*/) override { return true; }
  bool number_integer(number_integer_t /*value*/) override { return true; }
  bool number_unsigned(number_unsigned_t /*value*/) override { return true; }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return true; }
  bool string(string_t& /*value*/) override { return true; }
  bool binary(binary_t& /*value*/) override { return true; }
  bool start_array(std::size_t size) override { return start_object(size); }
  bool end_array() override { return end_object(); }

  bool start_object(std::size_t /*size*/) override {
    keys_by_depth_.emplace_back();
    if (keys_by_depth_.size() > max_document_depth) status_ = make_depth_error();
    return status_.has_value();
  }
  bool end_object() override {
    keys_by_depth_.pop_back();
    return true;
  }
  bool key(string_t& name) override {
    if (!keys_by_depth_.back().insert(name).second) {
      status_ = make_error(ErrorCode::invalid_argument, "duplicate key {}", quote_text(name));
    }
    return status_.has_value();
  }
  bool parse_error(std::size_t position, const std::string& /*token*/,
                   const Json::exception& error) override {
    status_ = make_error(ErrorCode::invalid_argument, "invalid JSON at byte {}: {}", position,
                         describe_json_error(error));
    return false;
  }

 private:
  std::vector<absl::flat_hash_set<std::string>> keys_by_depth_;
  Expected<void> status_;
};

// Builds a value from parser events. Its handlers report errors as the parser does, by throwing.
class YamlBuilder final : public YAML::EventHandler {
 public:
  [[nodiscard]] Json take_root() { return std::move(root_); }

  void OnDocumentStart(const YAML::Mark& mark) override {
    if (std::exchange(has_document_, true)) {
      throw YAML::Exception(mark, "expected one YAML document, got content after its end");
    }
  }
  void OnDocumentEnd() override {}
  void OnNull(const YAML::Mark& mark, YAML::anchor_t anchor) override {
    add_node({.mark = mark, .anchor = anchor});
  }
  void OnScalar(const YAML::Mark& mark, const std::string& /*tag*/, YAML::anchor_t anchor,
                const std::string& text) override {
    // yaml-cpp accepts any bytes, but JSON and Protocol Buffers strings cannot hold them.
    try {
      std::ignore = Json(text).dump();
    } catch (const Json::type_error&) {
      throw YAML::Exception(mark, "the text is not UTF-8");
    }
    add_node({.mark = mark, .anchor = anchor, .value = text, .size = 1 + text.size()});
  }
  void OnAlias(const YAML::Mark& mark, YAML::anchor_t anchor) override {
    const auto entry = anchored_nodes_.find(anchor);
    if (entry == anchored_nodes_.end()) {
      throw YAML::Exception(mark, "an alias must follow the value that it names");
    }
    add_node(copy_node(entry->second, mark));
  }
  void OnSequenceStart(const YAML::Mark& mark, const std::string& /*tag*/, YAML::anchor_t anchor,
                       YAML::EmitterStyle::value /*style*/) override {
    open_node({.mark = mark, .anchor = anchor, .value = Json::array(), .height = 1});
  }
  void OnMapStart(const YAML::Mark& mark, const std::string& /*tag*/, YAML::anchor_t anchor,
                  YAML::EmitterStyle::value /*style*/) override {
    open_node({.mark = mark, .anchor = anchor, .value = Json::object(), .height = 1});
  }
  void OnSequenceEnd() override { close_node(); }
  void OnMapEnd() override { close_node(); }

 private:
  struct Node {
    YAML::Mark mark;
    YAML::anchor_t anchor = YAML::NullAnchor;
    Json value;
    std::size_t size = 1;    // Of its scalars, plus one for each node in it.
    std::size_t height = 0;  // Levels of nesting in it.
    std::optional<std::string> pending_key;
  };

  void check_depth(const Node& node) const {
    if (open_nodes_.size() + node.height > max_document_depth) {
      throw YAML::Exception(node.mark, make_depth_error().value().message);
    }
  }

  void open_node(Node node) {
    check_depth(node);
    open_nodes_.push_back(std::move(node));
  }

  void close_node() {
    Node node = std::move(open_nodes_.back());
    open_nodes_.pop_back();
    add_node(std::move(node));
  }

  Node copy_node(const Node& node, const YAML::Mark& mark) {
    copied_size_ += node.size;
    if (copied_size_ > max_document_size) {
      throw YAML::Exception(mark, make_size_error(max_document_size).value().message);
    }
    return {.mark = mark, .value = node.value, .size = node.size, .height = node.height};
  }

  void add_node(Node node) {
    check_depth(node);
    if (node.anchor != YAML::NullAnchor) anchored_nodes_[node.anchor] = copy_node(node, node.mark);
    if (open_nodes_.empty()) {
      root_ = std::move(node.value);
      return;
    }
    Node& parent = open_nodes_.back();
    parent.size += node.size;
    parent.height = std::max(parent.height, node.height + 1);
    if (parent.value.is_array()) {
      parent.value.push_back(std::move(node.value));
    } else if (parent.pending_key) {
      parent.value[*std::exchange(parent.pending_key, std::nullopt)] = std::move(node.value);
    } else {
      parent.pending_key = get_new_key(parent, node);
    }
  }

  static std::string get_new_key(const Node& map, const Node& key) {
    if (!key.value.is_string()) throw YAML::Exception(key.mark, "a key must be a string");
    auto name = key.value.get<std::string>();
    if (map.value.contains(name)) {
      throw YAML::Exception(key.mark, "duplicate key " + quote_text(name));
    }
    return name;
  }

  bool has_document_ = false;
  Json root_;
  std::vector<Node> open_nodes_;
  std::map<YAML::anchor_t, Node> anchored_nodes_;
  std::size_t copied_size_ = 0;
};

// Quotes the line with escapes, which reveal characters that an editor hides, such as a tab.
tl::unexpected<Error> make_yaml_error(const std::string& source, const YAML::Exception& error) {
  const std::vector<std::string> lines = absl::StrSplit(source, '\n');
  const auto make_line_error = [&lines](std::size_t index, std::string_view cause) {
    return make_error(ErrorCode::invalid_argument, "line {}: {}, in {}", index + 1, cause,
                      quote_text(lines[index]));
  };
  const std::size_t error_index = std::min<std::size_t>(error.mark.line, lines.size() - 1);
  // Such a line is a valid scalar, so the parser fails only at a later one.
  for (std::size_t index = 0; index <= error_index; ++index) {
    if (lines[index].find(":\u00a0") < lines[index].find_first_of("#\"'")) {
      return make_line_error(index, "expected a space after ':', got a no-break space");
    }
  }
  return make_line_error(error_index, error.msg);
}

}  // namespace

Expected<Json> parse_json_document(std::string_view text, std::size_t max_size) {
  if (text.size() > max_size) return make_size_error(max_size);
  JsonValidator validator;
  Json::sax_parse(text, &validator);
  RETURN_IF_ERROR(validator.get_status());
  return Json::parse(text);
}

Expected<Json> parse_yaml_document(std::string_view text, std::size_t max_size) {
  if (text.size() > max_size) return make_size_error(max_size);
  // YAML allows a lone carriage return as a line break, but yaml-cpp does not.
  const std::string source = absl::StrReplaceAll(std::string(text), {{"\r\n", "\n"}, {"\r", "\n"}});
  try {
    std::istringstream stream(source);
    YAML::Parser parser(stream);
    YamlBuilder builder;
    while (parser.HandleNextDocument(builder)) {
    }
    return builder.take_root();
  } catch (const YAML::Exception& error) {
    return make_yaml_error(source, error);
  }
}

}  // namespace ipsecgw
