#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "base/program.h"
#include "testing/emulator/core_throttle.h"
#include "testing/emulator/packet_switch.h"

namespace codedlm::testing {
namespace {

Result<int> RunEmulator(int argument_count, char** arguments) {
  CLI::App app("Emulates a station's hardware. Prints `ready`, and runs until its input ends.",
               "codedlm-emulator");
  app.require_subcommand(1)->fallthrough();
  std::vector<uint32_t> cores;
  app.add_option("--cores", cores, "The cores to run on")->required()->delimiter(',');

  PacketSwitchOptions options;
  CLI::App& packet_switch = *app.add_subcommand("switch", "An Ethernet switch with its links");
  packet_switch.add_option("--ports", options.ports, "Network interfaces")->required();
  packet_switch.add_option("--multicast-ports", options.multicast_ports,
                           "Ports that get multicast");
  packet_switch.add_option("--mbit-per-s", options.link.mbit_per_s, "The rate of each link")
      ->check(CLI::PositiveNumber);
  packet_switch.add_option("--delay-us", options.link.delay_microseconds, "Added one-way delay");
  packet_switch.add_option("--loss-fraction", options.link.loss_fraction, "Of all Ethernet frames")
      ->check(CLI::Range(0.0, 1.0));

  double speed_fraction = 1.0 / 3;
  app.add_subcommand("slow-cores", "Cores that run at a fraction of their speed")
      ->add_option("--speed-fraction", speed_fraction, "The default is a third")
      ->check(CLI::Range(0.1, 0.45));
  CLI11_PARSE(app, argument_count, arguments);

  setpriority(PRIO_PROCESS, 0, PRIO_MIN);  // Unpinned processes then avoid these cores.
  CODEDLM_ASSIGN_OR_RETURN(const auto threads, packet_switch.parsed()
                                                   ? StartPacketSwitch(options, cores)
                                                   : StartCoreThrottle(speed_fraction, cores));
  std::cout << "ready" << std::endl;
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
  return 0;
}

}  // namespace
}  // namespace codedlm::testing

int main(int argument_count, char** arguments) {
  return codedlm::RunProgram(
      [=] { return codedlm::testing::RunEmulator(argument_count, arguments); });
}
