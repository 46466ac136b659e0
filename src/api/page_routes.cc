#include "api/pages/page_assets.h"
#include "api/route.h"

namespace codedlm::api {
namespace {

// No inline code can run, and from other origins only this program's PDF.js. Connections may go to
// the other coordinators.
std::string FormatSecurityPolicy(const station::CoordinatorConfig& config) {
  return fmt::format(
      "default-src 'none'; script-src 'self'{}; style-src 'self'; img-src 'self'; connect-src "
      "'self' "
      "{}; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
      GetScriptHashSources(), config.use_https ? "https:" : "http:");
}

}  // namespace

void AddPageRoutes(const ApiContext& context, std::vector<Route>& routes) {
  const std::string policy = FormatSecurityPolicy(context.options.config);
  for (const PageAsset& asset : ListPageAssets()) {
    routes.push_back({"GET", asset.path, Access::kPublic, [asset, policy](const RouteCall& call) {
                        call.responder->SendResponse(
                            {200,
                             {{"content-type", fmt::format("{}; charset=utf-8", asset.media_type)},
                              {"content-security-policy", policy}},
                             std::string(asset.content)});
                      }});
  }
}

}  // namespace codedlm::api
