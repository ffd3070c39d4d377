#include "control_plane/ike/encoding/proposal.h"

#include <fmt/format.h>

#include <algorithm>

#include "control_plane/ike/encoding/wire.h"

namespace ipsecgw::ike {
namespace {

constexpr std::size_t proposal_header_size = 8;
constexpr std::size_t transform_header_size = 8;
constexpr std::uint8_t more_proposals = 2;
constexpr std::uint8_t more_transforms = 3;
constexpr std::uint16_t key_length_attribute = 0x8000 | 14;  // In type/value format.
constexpr int first_additional_key_exchange_type = 6;

// Calls visit(transform_type, list) for each list of transforms.
template <typename ProposalType, typename Visitor>
void visit_transform_lists(ProposalType& proposal, const Visitor& visit) {
  visit(1, proposal.ciphers);
  visit(3, proposal.integrity_algorithms);
  visit(2, proposal.prfs);
  visit(4, proposal.groups);
  visit(5, proposal.esn_modes);
  int transform_type = first_additional_key_exchange_type;
  for (auto& list : proposal.additional_key_exchanges) visit(transform_type++, list);
}

std::string format_transform(int transform_type, auto algorithm) {
  if (transform_type < first_additional_key_exchange_type) return to_string(algorithm);
  return fmt::format("ke{}_{}", transform_type - first_additional_key_exchange_type + 1,
                     to_string(algorithm));
}

// An unknown attribute makes only its transform unacceptable (section 3.3.6), so it is read as a
// key length that no algorithm has.
std::uint16_t read_key_bit_count(ByteSpan attributes) {
  constexpr std::uint16_t unsupported_key_bit_count = 0xffff;
  if (attributes.empty()) return 0;
  const bool is_key_length = attributes.size() == 4 &&
                             read_big_endian<std::uint16_t>(&attributes[0]) == key_length_attribute;
  return is_key_length ? read_big_endian<std::uint16_t>(&attributes[2]) : unsupported_key_bit_count;
}

void add_transform(ByteSpan transform, Proposal& proposal) {
  const TransformCode code =
      make_transform_code(read_big_endian<std::uint16_t>(&transform[6]),
                          read_key_bit_count(transform.subspan(transform_header_size)));
  bool is_known_type = false;
  visit_transform_lists(proposal, [&]<typename T>(int transform_type, std::vector<T>& list) {
    if (transform_type != transform[4]) return;
    list.push_back(T{code});
    is_known_type = true;
  });
  if (!is_known_type && std::ranges::count(proposal.unknown_transform_types, transform[4]) == 0) {
    proposal.unknown_transform_types.push_back(transform[4]);
  }
}

Expected<Proposal> parse_proposal(ByteSpan structure) {
  Proposal proposal{.number = structure[4], .protocol = Protocol{structure[5]}};
  WireReader reader(structure.subspan(proposal_header_size));
  ASSIGN_OR_RETURN(const ByteSpan spi, reader.read_bytes("proposal SPI", structure[6]));
  if (proposal.protocol == Protocol::ike && spi.size() == sizeof(std::uint64_t)) {
    proposal.spi = read_big_endian<std::uint64_t>(spi.data());
  } else if (proposal.protocol == Protocol::esp && spi.size() == sizeof(Spi)) {
    proposal.spi = read_big_endian<Spi>(spi.data());
  }
  const unsigned transform_count = structure[7];
  for (unsigned index = 0; index < transform_count; ++index) {
    ASSIGN_OR_RETURN(const ByteSpan transform,
                     reader.read_structure("transform", transform_header_size));
    add_transform(transform, proposal);
  }
  RETURN_IF_ERROR(reader.check_end("proposal"));
  return proposal;
}

void write_spi_and_counts(const Proposal& proposal, std::size_t transform_count,
                          WireWriter& writer) {
  std::array<std::uint8_t, sizeof(proposal.spi)> spi{};
  write_big_endian(spi.data(), proposal.spi);
  const std::size_t protocol_spi_size =
      proposal.protocol == Protocol::esp ? sizeof(Spi) : spi.size();
  const std::size_t spi_size = proposal.spi == 0 ? 0 : protocol_spi_size;
  writer.write_integer<std::uint8_t>(spi_size);
  writer.write_integer<std::uint8_t>(transform_count);
  writer.write_bytes(ByteSpan(spi).last(spi_size));
}

void write_transform(int transform_type, TransformCode code, bool is_last, WireWriter& writer) {
  const std::size_t offset = writer.begin_structure(is_last ? 0 : more_transforms);
  writer.write_integer<std::uint8_t>(transform_type);
  writer.write_integer<std::uint8_t>(0);
  writer.write_integer<std::uint16_t>(code & 0xffffU);
  if (const TransformCode key_bit_count = code >> 16U; key_bit_count != 0) {
    writer.write_integer<std::uint16_t>(key_length_attribute);
    writer.write_integer<std::uint16_t>(key_bit_count);
  }
  writer.end_structure(offset);
}

void write_proposal(const Proposal& proposal, bool is_last, WireWriter& writer) {
  std::size_t remaining_count = 0;
  visit_transform_lists(proposal, [&](int, const auto& list) { remaining_count += list.size(); });
  const std::size_t offset = writer.begin_structure(is_last ? 0 : more_proposals);
  writer.write_integer<std::uint8_t>(proposal.number);
  writer.write_integer<std::uint8_t>(proposal.protocol);
  write_spi_and_counts(proposal, remaining_count, writer);
  visit_transform_lists(proposal, [&](int transform_type, const auto& list) {
    for (const auto algorithm : list) {
      write_transform(transform_type, static_cast<TransformCode>(algorithm), --remaining_count == 0,
                      writer);
    }
  });
  writer.end_structure(offset);
}

}  // namespace

Expected<std::vector<Proposal>> parse_proposals(ByteSpan body) {
  std::vector<Proposal> proposals;
  for (WireReader reader(body); !reader.is_empty();) {
    ASSIGN_OR_RETURN(const ByteSpan structure,
                     reader.read_structure("proposal", proposal_header_size));
    ASSIGN_OR_RETURN(proposals.emplace_back(), parse_proposal(structure));
  }
  return proposals;
}

Bytes encode_proposals(std::span<const Proposal> proposals) {
  WireWriter writer;
  for (const Proposal& proposal : proposals) {
    write_proposal(proposal, &proposal == &proposals.back(), writer);
  }
  return writer.take_output();
}

std::string format_proposals(std::span<const Proposal> proposals) {
  constexpr std::size_t max_length = 1'500;
  std::string text;
  std::string_view separator;
  for (const Proposal& proposal : proposals) {
    visit_transform_lists(proposal, [&](int transform_type, const auto& list) {
      for (const auto algorithm : list) {
        text.append(separator).append(format_transform(transform_type, algorithm));
        separator = "/";
      }
      if (!list.empty()) separator = "-";
    });
    for (const std::uint8_t type : proposal.unknown_transform_types) {
      text.append(separator).append(fmt::format("unsupported_transform_type_{}", type));
      separator = "-";
    }
    if (text.size() > max_length) return text.substr(0, max_length) + "...";
    separator = ", ";
  }
  return text;
}

}  // namespace ipsecgw::ike
