# Source this file in bash. It exports JAVA_HOME and sets java_version for the first JDK of
# version 25 or later that it finds, and exits the shell if there is none.

find_jdk() {
  local candidate pattern='JAVA_VERSION="(([0-9]+)[^"]*)"' path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $candidate/bin/java && -r $candidate/release && $(<"$candidate/release") =~ $pattern ]] &&
      ((BASH_REMATCH[2] >= 25)); then
      export JAVA_HOME=$candidate
      java_version=${BASH_REMATCH[1]}
      return
    fi
  done
  echo "netquorum: no JDK 25 found; install one (https://adoptium.net) and set JAVA_HOME to it" >&2
  exit 1
}

find_jdk
