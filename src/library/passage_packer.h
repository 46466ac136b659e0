#pragma once

#include <span>
#include <string>
#include <vector>

#include "library/table_context.h"

namespace codedlm::library {

// Returns the passages of `rows`, each with at most kMaxPassageBytes. A passage ends between two
// rows of a table, and the next one repeats that table's header. A row that does not fit beside
// its header becomes lines of a heading and a value. A mark that encloses text, such as
// "[struck out: 5]", is closed and opened again at the end of a passage.
std::vector<std::string> PackPassages(std::span<const TableRow> rows);

}  // namespace codedlm::library
