#include "control_plane/store_admin/database_file.h"

#include <endian.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <optional>
#include <unordered_set>

namespace ipsecgw {
namespace {

// The layout of bbolt, a B+ tree of pages in the machine's byte order.
struct PageHeader {
  std::uint64_t id;
  std::uint16_t flags;
  std::uint16_t element_count;
  std::uint32_t overflow_page_count;
};

struct BucketHeader {
  std::uint64_t root_page_id;  // If it is zero, the only page follows the header.
  std::uint64_t sequence;
};

struct MetaPage {
  PageHeader header;
  std::uint32_t magic;
  std::uint32_t version;
  std::uint32_t page_size;
  std::uint32_t flags;
  BucketHeader root;
  std::uint64_t free_list_page_id;
  std::uint64_t page_count;
  std::uint64_t transaction_id;
  std::uint64_t checksum;  // FNV-1a of the fields from magic on.
};

struct BranchElement {
  std::uint32_t offset;  // Of the key, from this element.
  std::uint32_t key_size;
  std::uint64_t page_id;
};

struct LeafElement {
  std::uint32_t is_bucket;
  std::uint32_t offset;
  std::uint32_t key_size;
  std::uint32_t value_size;
};

constexpr std::uint16_t branch_page_flag = 1;
constexpr std::uint16_t leaf_page_flag = 2;
constexpr int max_depth = 64;
// A key of etcd's bucket "key" is the revision, '_', an index, and 't' for a deletion.
constexpr std::size_t revision_key_size = 17;

template <typename Layout>
std::optional<Layout> read_layout(std::string_view bytes, std::size_t offset = 0) {
  if (bytes.size() < offset + sizeof(Layout)) return std::nullopt;
  Layout layout{};
  std::memcpy(&layout, bytes.data() + offset, sizeof(layout));
  return layout;
}

// Each function that returns bool returns false if it finds damage.
class DatabaseReader {
 public:
  DatabaseReader(const std::filesystem::path& path, const KeyVersionVisitor& visit_version)
      : file_(path, std::ios::binary), visit_version_(visit_version) {}

  bool read_database() {
    read_meta_page(0);
    read_meta_page(meta_ ? meta_->page_size : getpagesize());
    file_.clear();
    const std::streamoff file_size = file_.seekg(0, std::ios::end).tellg();
    return meta_ && std::cmp_greater_equal(file_size, meta_->page_count * meta_->page_size) &&
           read_page(meta_->root.root_page_id, /*bucket_name=*/"", /*depth=*/0) &&
           required_bucket_count_ == 2;
  }

  [[nodiscard]] const DatabaseMetadata& get_metadata() const { return metadata_; }

 private:
  std::string read_bytes(std::uint64_t offset, std::size_t size) {
    std::string bytes(size, '\0');
    file_.clear();
    file_.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes));
    bytes.resize(file_.gcount());
    return bytes;
  }

  // Of the two meta pages, the valid one with the later transaction counts.
  void read_meta_page(std::uint64_t offset) {
    const std::string bytes = read_bytes(offset, sizeof(MetaPage));
    const auto meta = read_layout<MetaPage>(bytes);
    if (!meta) return;
    std::uint64_t hash = 0xcbf29ce484222325;
    for (std::size_t index = sizeof(PageHeader); index < offsetof(MetaPage, checksum); ++index) {
      hash = (hash ^ static_cast<std::uint8_t>(bytes[index])) * 0x100000001b3;
    }
    if (hash == meta->checksum && (!meta_ || meta->transaction_id > meta_->transaction_id)) {
      meta_ = meta;
    }
  }

  bool read_page(std::uint64_t id, std::string_view bucket_name, int depth) {
    if (id >= meta_->page_count) return false;
    const std::uint64_t offset = id * meta_->page_size;
    std::string page = read_bytes(offset, meta_->page_size);
    const auto header = read_layout<PageHeader>(page);
    if (!header || header->id != id || header->overflow_page_count >= meta_->page_count - id) {
      return false;
    }
    for (std::uint64_t index = 0; index <= header->overflow_page_count; ++index) {
      if (!used_page_ids_.insert(id + index).second) return false;
    }
    if (header->overflow_page_count > 0) {
      page += read_bytes(offset + page.size(), page.size() * header->overflow_page_count);
    }
    return read_elements(page, bucket_name, depth);
  }

  bool read_elements(std::string_view page, std::string_view bucket_name, int depth) {
    const auto header = read_layout<PageHeader>(page);
    if (!header || depth > max_depth ||
        (header->flags != branch_page_flag && header->flags != leaf_page_flag)) {
      return false;
    }
    for (std::size_t index = 0; index < header->element_count; ++index) {
      const std::size_t offset = sizeof(PageHeader) + index * sizeof(LeafElement);
      if (header->flags == branch_page_flag) {
        const auto branch = read_layout<BranchElement>(page, offset);
        if (!branch || offset + branch->offset + branch->key_size > page.size()) return false;
        const std::string_view key = page.substr(offset + branch->offset, branch->key_size);
        check_branch_key(key);
        branch_key_ = key;
        if (!read_page(branch->page_id, bucket_name, depth + 1)) return false;
        continue;
      }
      const auto leaf = read_layout<LeafElement>(page, offset);
      if (!leaf || offset + leaf->offset + leaf->key_size + leaf->value_size > page.size()) {
        return false;
      }
      const std::string_view key = page.substr(offset + leaf->offset, leaf->key_size);
      const std::string_view value =
          page.substr(offset + leaf->offset + leaf->key_size, leaf->value_size);
      check_branch_key(key);
      if (!(leaf->is_bucket != 0 ? read_bucket(key, value, depth + 1)
                                 : read_entry(bucket_name, key, value))) {
        return false;
      }
    }
    return true;
  }

  // A branch has the first key of each page that it points to.
  void check_branch_key(std::string_view key) {
    if (branch_key_ && *branch_key_ != key) metadata_.has_wrong_branch_key = true;
    branch_key_.reset();
  }

  bool read_bucket(std::string_view name, std::string_view value, int depth) {
    if (name == "key" || name == "meta") ++required_bucket_count_;
    const auto header = read_layout<BucketHeader>(value);
    if (!header) return false;
    return header->root_page_id == 0 ? read_elements(value.substr(sizeof(*header)), name, depth)
                                     : read_page(header->root_page_id, name, depth);
  }

  bool read_entry(std::string_view bucket_name, std::string_view key, std::string_view value) {
    const auto read_integer = [](std::string_view bytes) {
      return static_cast<std::int64_t>(be64toh(read_layout<std::uint64_t>(bytes).value_or(0)));
    };
    if (bucket_name == "meta" && key == "consistent_index") {
      metadata_.applied_index = read_integer(value);
    } else if (bucket_name == "meta" && key.ends_with("CompactRev")) {  // Scheduled or finished.
      metadata_.compacted_revision = std::max(metadata_.compacted_revision, read_integer(value));
    }
    if (bucket_name != "key") return true;
    proto::etcd::KeyValue version;
    if (key.size() < revision_key_size || key <= previous_key_ ||
        !version.ParseFromArray(value.data(), static_cast<int>(value.size()))) {
      return false;
    }
    previous_key_ = key;
    if (key.size() > revision_key_size) version.set_mod_revision(read_integer(key));
    if (version.mod_revision() != read_integer(key) ||
        is_deletion(version) != (key.size() > revision_key_size)) {
      return false;
    }
    visit_version_(version);
    return true;
  }

  std::ifstream file_;
  const KeyVersionVisitor& visit_version_;
  std::optional<MetaPage> meta_;
  std::unordered_set<std::uint64_t> used_page_ids_;
  std::string previous_key_;
  std::optional<std::string> branch_key_;  // Until the next key is read.
  int required_bucket_count_ = 0;
  DatabaseMetadata metadata_;
};

}  // namespace

Expected<DatabaseMetadata> read_database_file(const std::filesystem::path& path,
                                              const KeyVersionVisitor& visit_version) {
  DatabaseReader reader(path, visit_version);
  if (reader.read_database()) return reader.get_metadata();
  return make_error(ErrorCode::internal, "{} is missing, truncated or damaged", path.string());
}

}  // namespace ipsecgw
