"""`init --add` without the signing keys, which init says to keep offline, leaves an empty c4 that blocks every retry."""
from named_deployment import IS_CONTROL, run_scenario


def check_retry(deployment):
    deployment.init_cluster([1, 2, 3], secure=True)
    command = ["init", deployment.write_description([4]), "--directory", deployment.directory, "--add"]
    if not IS_CONTROL:
        (deployment.directory / "authority").rename(deployment.root / "offline")
        deployment.run_command(*command, check=False)
        (deployment.root / "offline").rename(deployment.directory / "authority")
    result = deployment.run_command(*command, check=False)
    return result.returncode != 0, "init --add succeeds once the keys are present", result.text


run_scenario(check_retry)
