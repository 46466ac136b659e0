codedlm_add_module(import DEPENDS codedlm_kernels codedlm_model codedlm_request codedlm_sampling
                   codedlm_text)
