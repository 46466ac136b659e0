#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

// The headers of a member list that the import knows, in English, Spanish, Portuguese and French.

namespace codedlm::cooperative {

enum class ColumnKind : uint8_t {
  kRemarks,    // Optional free text.
  kAttribute,  // A location or a contact, which is neither a part of a name nor a quantity.
  kMemberNumber,
  kNamePart,
  kUnknown
};

// Returns a value that is equal for normalized headers that differ in case, spaces, '_' or '-'.
std::string FoldHeader(std::string_view header);

ColumnKind ClassifyHeader(std::string_view header);

// Whether normalized `text` has a word for a group of members, such as "district" or "total".
bool ContainsGroupWord(std::string_view text);

struct NameColumns {
  std::vector<size_t> indices;  // In the order of the name's parts. Empty if there is no name.
  bool is_full_name = false;    // Whether the header or the caller says that no part is missing.
  bool is_given_name = false;   // Whether the headers say that the family name is missing.
};

// Returns the columns of `cells` with the folded headers `requested`, or else the usual ones.
NameColumns FindNameColumns(const std::vector<std::string>& cells,
                            const std::vector<std::string>& requested);

}  // namespace codedlm::cooperative
