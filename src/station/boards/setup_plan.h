#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "station/boards/board_roster.h"

namespace codedlm::station {

// Which of the pending boards a new station uses. Each entry is a serial number or an id.
struct BoardSelection {
  // By coordinator id. Empty selects the boards that already have the coordinators' addresses.
  std::vector<std::string> coordinator_boards;
  std::vector<std::string> device_boards;  // In slot order. Empty selects all other boards.
  std::vector<std::string> spare_boards;   // These stay pending.
};

struct PlannedBoard {
  std::string serial;
  std::string address;
  std::string key_fingerprint;
  // Above 0 if an absent board was planned for these nodes before, and may have received them.
  uint32_t generation = 0;
};

// Parallel to StationSpec::ListBoards.
using SetupPlan = std::vector<PlannedBoard>;

// Fails with kUnavailable if more boards must appear. It never chooses among surplus boards,
// because any of them may be a stranger's.
Result<SetupPlan> MakeSetupPlan(const StationSpec& spec, const BoardSelection& selection,
                                std::vector<ReportingBoard> pending_boards);

// Whether `plan` has the named boards in their positions, and none of the spares.
bool MatchesSelection(const StationSpec& spec, const SetupPlan& plan,
                      const BoardSelection& selection);
// Returns the plan of an interrupted set-up with the boards that `selection` names. `boards` are
// all that report. Fails if a board that is no longer named has received its nodes.
Result<SetupPlan> ReviseSetupPlan(const StationSpec& spec, const BoardSelection& selection,
                                  SetupPlan plan, std::vector<ReportingBoard> boards);
// Replaces each planned board that does not report by the only blank board with its serial number.
// A coordinator's board that `selection` does not name must also have its former address.
void ReplaceReimagedBoards(const StationSpec& spec, const BoardSelection& selection,
                           const std::vector<ReportingBoard>& boards, SetupPlan& plan);

Status WriteSetupPlan(const SetupPlan& plan, const std::filesystem::path& path);
Result<SetupPlan> ReadSetupPlan(const StationSpec& spec, const std::filesystem::path& path);

}  // namespace codedlm::station
