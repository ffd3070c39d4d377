// The programs and maps of a file that ipsecgw_embed_bpf_object() in cmake/targets.cmake embeds.
#pragma once

#include <cstring>
#include <memory>

#include "data_plane/packet_io/direct/memory_mapping.h"
#include "shared/common/file_descriptor.h"

struct bpf_map;
struct bpf_object;

namespace ipsecgw {

// libbpf refuses options whose padding is not zero, which no C++ initializer ensures.
template <typename Options>
void reset_bpf_options(Options& options) {
  std::memset(&options, 0, sizeof(options));
  options.sz = sizeof(options);
}

// Among the tc programs of one interface.
enum class ProgramPosition : std::uint8_t { first, last };

// Each name must be that of a map or program in the file.
class BpfObject {
 public:
  // name is for errors, as in "the steering program".
  [[nodiscard]] static Expected<BpfObject> open(ByteSpan file, std::string name);

  // Call it before load_programs().
  void set_entry_count(const char* map_name, std::uint32_t entry_count);
  // Creates the maps and loads the programs. It needs CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN.
  [[nodiscard]] Expected<void> load_programs();

  [[nodiscard]] bpf_object* get_handle() const { return object_.get(); }
  [[nodiscard]] int get_map_descriptor(const char* map_name) const;
  [[nodiscard]] int get_program_descriptor(const char* program_name) const;
  // Maps all values of an array that has BPF_F_MMAPABLE.
  [[nodiscard]] Expected<MemoryMapping> map_array(const char* map_name) const;

  // The program receives the interface's packets until the result is closed. It needs Linux 6.6.
  [[nodiscard]] Expected<FileDescriptor> attach_tc_ingress(const char* program_name,
                                                           const std::string& interface_name,
                                                           ProgramPosition position) const;

 private:
  BpfObject(bpf_object* object, std::string name);
  [[nodiscard]] bpf_map* get_map(const char* map_name) const;

  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
  std::string name_;
};

}  // namespace ipsecgw
